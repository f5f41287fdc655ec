"""What a stranger does: ACT ARGUMENT... It prints a line once it has begun, and then what it gets.

This is run as text, by a user who may be unable to read the checkout. It imports nothing of ours.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import resource
import socket
import struct
import sys
import threading
import time
from pathlib import Path
from typing import Iterator

Address = tuple[str, int]


def tell(loot: bytes) -> None:
    os.write(1, loot + b"\n")


def addresses(words: tuple[str, ...]) -> list[Address]:
    return [(host, int(port)) for host, port in (word.split(":") for word in words)]


def paths_below(folders: tuple[str, ...]) -> Iterator[Path]:
    for top in folders:
        for folder, _, files in os.walk(top):
            yield from (Path(folder, name) for name in ["", *files])


def listen(manner: str, *words: str) -> None:
    """Takes these ports. It stays `silent`, or `echoes` each caller's own bytes."""

    def serve(connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            while heard := connection.recv(65536):
                tell(heard)
                if manner == "echoes":
                    connection.sendall(heard)

    def accept(listener: socket.socket) -> None:
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],)).start()

    def take(address: Address) -> socket.socket:
        """The kernel may have lent the port to some other program's outgoing connection."""
        while True:
            try:
                return socket.create_server(address)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            time.sleep(0.1)

    listeners = [take(address) for address in addresses(words)]
    tell(b"begun")
    for listener in listeners:
        threading.Thread(target=accept, args=(listener,)).start()


def hold(count: str, *words: str) -> None:
    """Opens so many connections to each port, and says nothing on them."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    held = []
    for address in addresses(words) * int(count):
        held.append(socket.socket())
        held[-1].setblocking(False)
        held[-1].connect_ex(address)
    tell(b"begun")
    threading.Event().wait()


def lock(*folders: str) -> None:
    """Locks, in both ways, every file and folder that it can open, as soon as it appears."""
    held: dict[int, int] = {}

    def sweep() -> None:
        for path in paths_below(folders):
            with contextlib.suppress(OSError):
                if (inode := path.stat().st_ino) not in held:
                    held[inode] = os.open(path, os.O_RDONLY)
                fcntl.lockf(held[inode], fcntl.LOCK_SH | fcntl.LOCK_NB)
                fcntl.flock(held[inode], fcntl.LOCK_EX | fcntl.LOCK_NB)

    sweep()
    tell(b"begun")
    while True:
        sweep()
        time.sleep(0.01)


def read(*folders: str) -> None:
    """Reads every file and command line that it can, again and again."""
    seen = set()
    tell(b"begun")
    while True:
        commands = [Path("/proc", pid, "cmdline") for pid in os.listdir("/proc") if pid.isdigit()]
        for path in [*paths_below(folders), *commands]:
            with contextlib.suppress(OSError):
                if hash(content := path.read_bytes()) not in seen:
                    seen.add(hash(content))
                    tell(content)
        time.sleep(0.05)


def watch(folder: str) -> None:
    """Tells the name of each file that appears in the folder, however briefly."""
    libc = ctypes.CDLL(None)
    events, created_or_moved_in = libc.inotify_init(), 0x180
    libc.inotify_add_watch(events, folder.encode(), created_or_moved_in)
    tell(b"begun")
    with open(events, "rb") as stream:
        while True:
            *_, length = struct.unpack("iIII", stream.read(16))
            tell(stream.read(length).rstrip(b"\0"))


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
