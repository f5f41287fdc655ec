"""What the feed asks of a file system that runs share: its clock, and locks on its paths."""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import functools
import hashlib
import os
import re
import struct
import tempfile
import time
from pathlib import Path
from typing import Iterator

_NETWORK_FILE_SYSTEMS = re.compile(r"nfs4?|lustre|gpfs|beegfs|ceph|cifs|smb3|panfs|wekafs")
_FLOCK = struct.Struct("hhqqi4x")
_STATX, _STATX_BTIME = struct.Struct("I76xqI"), 0x800
_RUNS_APART = 2**16
_MARKS = ".quorra-shared"
_APPEND = os.O_WRONLY | os.O_APPEND | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK


def _time_in(folder: Path) -> float:
    with tempfile.TemporaryFile(dir=folder, prefix=".quorra") as file:
        return os.fstat(file.fileno()).st_ctime


def time_on_disk() -> float:
    """By the clock that stamps the work directory's files, which may be another machine's."""
    try:
        return _time_in(Path())
    except OSError:
        return time.time() - 1


@functools.cache
def clock_ahead(folder: Path, of: Path) -> float:
    """By how much the one's disk stamps files later than the other's, if that is sure."""
    try:
        before, its_own, after = _time_in(of), _time_in(folder), _time_in(of)
    except OSError:
        return 0
    return 0 if before - 1 <= its_own <= after + 1 else its_own - after


def is_since(stamp: float, moment: float) -> bool:
    """Some file systems stamp whole seconds only."""
    return stamp >= (int(moment) if stamp.is_integer() else moment)


def status_of(path: Path) -> os.stat_result:
    with path.open("rb") as file:  # which makes an NFS client ask its server
        return os.fstat(file.fileno())


def stamp_of(path: Path) -> tuple[int, int]:
    status = status_of(path)
    return status.st_size, status.st_mtime_ns


def birth_of(path: Path) -> float | None:
    """Not every file system knows it."""
    status, libc = ctypes.create_string_buffer(256), ctypes.CDLL(None)
    if not hasattr(libc, "statx") or libc.statx(0, os.fsencode(path), 0, _STATX_BTIME, status):
        return None
    known, seconds, nanoseconds = _STATX.unpack_from(status)
    return seconds + nanoseconds * 1e-9 if known & _STATX_BTIME and seconds else None


@functools.cache
def _machine_and_device(device: int) -> str:
    """Nothing for a network file system, whose inodes are the same on every machine."""
    for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines():
        is_its = line.split()[2] == f"{os.major(device)}:{os.minor(device)}"
        if is_its and _NETWORK_FILE_SYSTEMS.fullmatch(line.partition(" - ")[2].split()[0]):
            return ""
    return f"{Path('/proc/sys/kernel/random/boot_id').read_text()} {device}"


def _ranges_of(path: Path) -> Iterator[int]:
    """One for each folder above it that exists, the nearest first.

    A folder is known by its inode, since each job may have a /tmp of its own.
    """
    for folder in path.parents:
        with contextlib.suppress(OSError):
            status = folder.stat()
            name = (
                f"{_machine_and_device(status.st_dev)} {status.st_ino} {path.relative_to(folder)}"
            )
            digest = hashlib.sha256(os.fsencode(name)).digest()
            yield int.from_bytes(digest[:5], "big") * _RUNS_APART


def leave_mark(folder: Path) -> bool:
    """Notes that a run has shared it with another. Returns whether that could be done."""
    try:
        with open(os.open(folder / _MARKS, _APPEND, 0o666), "wb") as file:
            return bool(file.write(b"\n"))
    except OSError:
        return False


def marks_in(folder: Path) -> int:
    try:
        return status_of(folder / _MARKS).st_size if (folder / _MARKS).is_file() else 0
    except OSError:
        return 0


class Reservations:
    """Real paths, which need not exist, that a run holds until this process ends.

    Each path has a range of bytes in the study's secret, which only its own users can open, and
    each run locks one byte of that range. So an earlier attempt's lock is never in the way.
    Everything here raises OSError if the study's disk has no locks.
    """

    def __init__(self, study_dir: str, run: int) -> None:
        self._file = os.open(Path(study_dir, "secret"), os.O_RDONLY)
        self._byte = run % _RUNS_APART

    def hold(self, path: Path) -> None:
        own = next(_ranges_of(path)) + self._byte
        self._ask(fcntl.F_OFD_SETLK, fcntl.F_RDLCK, own, own + 1)

    def is_held_by_another(self, path: Path) -> bool:
        """That run may have taken it before its solver made the folders that lead to it."""
        return any(
            start < stop
            and self._ask(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, start, stop) != fcntl.F_UNLCK
            for first in _ranges_of(path)
            for start, stop in [
                (first, first + self._byte),
                (first + self._byte + 1, first + _RUNS_APART),
            ]
        )

    def _ask(self, command: int, kind: int, start: int, stop: int) -> int:
        lock = _FLOCK.pack(kind, os.SEEK_SET, start, stop - start, 0)
        return _FLOCK.unpack(fcntl.fcntl(self._file, command, lock))[0]
