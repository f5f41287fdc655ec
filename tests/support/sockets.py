"""Where processes listen, as the kernel tells it. Threads and descriptors may go meanwhile."""

import contextlib
import socket
from pathlib import Path
from typing import Iterable

LISTENING = "0A"


def with_descendants(pids: list[int]) -> list[int]:
    children: list[int] = []
    for thread in (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            children += map(int, (thread / "children").read_text().split())
    return pids + with_descendants(children) if children else pids


def listening_addresses(pids: Iterable[int]) -> set[tuple[str, int]]:
    """An IPv6 host is left in the kernel's hexadecimal."""
    held = set()
    for descriptor in (one for pid in pids for one in Path(f"/proc/{pid}/fd").iterdir()):
        with contextlib.suppress(FileNotFoundError):
            held.add(str(descriptor.readlink()))
    tables = (table.read_text().splitlines()[1:] for table in Path("/proc/net").glob("tcp*"))
    rows = [line.split() for table in tables for line in table]
    ends = [
        row[1].split(":") for row in rows if row[3] == LISTENING and f"socket:[{row[9]}]" in held
    ]
    return {
        (socket.inet_ntoa(bytes.fromhex(ip)[::-1]) if len(ip) == 8 else ip, int(port, 16))
        for ip, port in ends
    }
