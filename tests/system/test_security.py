"""Strangers at every port of a real cluster (docs/security.md)."""

import contextlib
import os
import socket
from pathlib import Path

import pytest
from support.cluster import BUILD, MakeCluster


def with_descendants(pids: list[int]) -> list[int]:
    children = [
        int(child)
        for pid in pids
        for listing in Path(f"/proc/{pid}/task").glob("*/children")
        for child in listing.read_text().split()
    ]
    return pids + with_descendants(children) if children else pids


def listening_addresses(pids: list[int]) -> set[tuple[str, int]]:
    descriptors = [path for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()]
    held = {Path(os.path.realpath(path)).name for path in descriptors}
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    ends = [row[1].split(":") for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in held]
    return {(socket.inet_ntoa(bytes.fromhex(ip)[::-1]), int(port, 16)) for ip, port in ends}


@pytest.mark.parametrize("tls", [False, True])
def test_a_study_finishes_among_strangers_and_never_shows_its_secret(
    make_cluster: MakeCluster, tls: bool
) -> None:
    solver = [BUILD / "bin" / "quorra-synthetic-host", "--cells=1000", "--steps=4"]
    cluster = make_cluster({"server": {"tls": tls}, "runs": {"count": 6, "command": solver}}).up()
    nodes = cluster.status()["nodes"]
    pids = with_descendants([node["pid"] for node in nodes if node["pid"]])
    addresses = listening_addresses(pids)
    assert len(addresses) > len(nodes)
    assert {host for host, _ in addresses} == {"127.0.0.1"}

    nonsense = [b"", b"QUORRA", b"GET / HTTP/1.1\r\nHost:", b"\x16\x03\x01\x40\x00", b"\xff" * 4096]
    with contextlib.ExitStack() as strangers:
        for address in addresses:
            for words in nonsense * 10:
                strangers.enter_context(socket.create_connection(address)).sendall(words)
        visible = [Path(f"/proc/{pid}/cmdline").read_bytes() for pid in pids]
        result = cluster.run()

    visible += [log.read_bytes() for log in cluster.dir.rglob("*.log")]
    visible.append((result.stdout + result.stderr).encode())
    assert not any(cluster.secret.encode() in text for text in visible)
    assert cluster.up().status()["committed"] == 6
