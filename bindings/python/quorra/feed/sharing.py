"""Keeps runs from feeding each other's output."""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import hashlib
import json
import os
import re
import struct
import tempfile
import time
from pathlib import Path
from typing import Any

from quorra.errors import BadInput

_NETWORK_FILE_SYSTEMS = re.compile(r"nfs4?|lustre|gpfs|beegfs|ceph|cifs|smb3|panfs|wekafs")
_FLOCK = struct.Struct("hhqqi4x")
_STATX, _STATX_BTIME = struct.Struct("I76xqI"), 0x800
_RUNS_APART = 2**16


def time_on_disk() -> float:
    """By the clock that stamps the work directory's files, which may be another machine's."""
    try:
        with tempfile.TemporaryFile(dir=".", prefix=".quorra") as file:
            return os.fstat(file.fileno()).st_ctime
    except OSError:
        return time.time() - 1


def birth_of(path: Path) -> float | None:
    """Not every file system knows it."""
    status, libc = ctypes.create_string_buffer(256), ctypes.CDLL(None)
    if not hasattr(libc, "statx") or libc.statx(0, os.fsencode(path), 0, _STATX_BTIME, status):
        return None
    known, seconds, nanoseconds = _STATX.unpack_from(status)
    return seconds + nanoseconds * 1e-9 if known & _STATX_BTIME and seconds else None


def machine_and_device(device: int) -> str:
    """Nothing for a network file system, whose inodes are the same on every machine."""
    for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines():
        is_its = line.split()[2] == f"{os.major(device)}:{os.minor(device)}"
        if is_its and _NETWORK_FILE_SYSTEMS.fullmatch(line.partition(" - ")[2].split()[0]):
            return ""
    return f"{Path('/proc/sys/kernel/random/boot_id').read_text()} {device}"


def leave_note(file: Path, facts: Any) -> None:
    with contextlib.suppress(OSError):
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW
        with open(os.open(file, flags, 0o644), "w") as stream:
            json.dump(facts, stream)


def reserve(pattern: str, study_dir: str, run: int) -> None:
    """Until this process ends. Raises BadInput if another run's solver is to write the same files.

    Each pattern has a range of bytes in the study's secret, which only its own users can open, and
    each run locks one byte of that range. So an earlier attempt's lock is never in the way.
    """
    with contextlib.suppress(OSError):  # without locks, the other checks must do
        path = Path(os.path.realpath(pattern))
        folder = next(one for one in path.parents if one.is_dir())
        status = folder.stat()
        name = f"{machine_and_device(status.st_dev)} {status.st_ino} {path.relative_to(folder)}"
        first = int.from_bytes(hashlib.sha256(os.fsencode(name)).digest()[:5], "big") * _RUNS_APART
        own, file = first + run % _RUNS_APART, os.open(Path(study_dir, "secret"), os.O_RDONLY)

        def ask(command: int, kind: int, start: int, stop: int) -> int:
            lock = _FLOCK.pack(kind, os.SEEK_SET, start, stop - start, 0)
            return _FLOCK.unpack(fcntl.fcntl(file, command, lock))[0]

        ask(fcntl.F_OFD_SETLK, fcntl.F_RDLCK, own, own + 1)
        for start, stop in (first, own), (own + 1, first + _RUNS_APART):
            if start < stop and ask(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, start, stop) != fcntl.F_UNLCK:
                raise BadInput(
                    f"another run's solver is writing {path} too, so this one was not started.\n  "
                    "Give each run a folder of its own, or put {run} in the path."
                )


def names_run(path: Path, run: int, own_values: list[str]) -> bool:
    """By its number, or by a parameter's value that no other run has."""
    text = str(path).removesuffix(path.suffix)
    values = (rf"(?<![\d.]){re.escape(value)}(?![^\W_]|\.\d)" for value in own_values)
    numbers = map(int, re.findall(r"\d+(?![^\W_])", text))
    return run in numbers or any(re.search(value, text) for value in values)


class Sharing:
    """`launch` is what src/cli/feed.cpp says of this attempt, or None if no launcher started it."""

    def __init__(self, launch: dict[str, Any] | None) -> None:
        self._shared: list[Path] = []
        self._work_dir: Path | None = None
        self._same_for_all: set[str] = set()
        if not launch:
            return
        self._run = int(launch["run"])
        self._own_values: list[str] = launch.get("own_values", [])
        paths = (word for word in re.split(r"""[\s=:@"']""", launch.get("line", "")) if "/" in word)
        self._same_for_all = {name for path in paths for name in path.split("/")}
        self._work_dir, home = Path(launch["work_dir"]).resolve(), Path(launch["home"])
        self._began = self._work_dir.parent.stat().st_mtime  # when the work directory was made
        links = [one for one in self._work_dir.iterdir() if one.is_symlink()]
        named = [one for one in links if one.readlink().parent == home]
        self._shared = [one.resolve() for one in (home, *named, *map(Path, launch["links"]))]

    def is_in_work_dir(self, file: Path) -> bool:
        return self._work_dir is not None and file.resolve().is_relative_to(self._work_dir)

    def check_is_own(self, file: Path, pattern: str = "") -> None:
        """What was made before the attempt began is no run's output, and may be fed by any."""
        real = file.resolve()
        folder = next((one for one in self._shared if real.is_relative_to(one)), None)
        if not folder or self.is_in_work_dir(real) or real.stat().st_mtime < self._began:
            return
        if not names_run(self.unspelt(real.relative_to(folder)), self._run, self._own_values):
            raise BadInput(
                f"{file} is really {real}, which all the runs share, so it may hold another run's "
                "values.\n  Let the solver write in its work directory, under a name that nothing "
                "beside the study file has. Or put {run} in the path."
            )

    def check_is_new(self, file: Path) -> None:
        """Raises BadInput if it came with a template. Series sees to that, given a command."""

    def check_follows(self, file: Path, earlier: Path) -> None:
        """Raises BadInput if it is left from a longer run than the one that wrote `earlier`."""

    def doubt_order(self, file: Path, earlier: Path) -> None:
        """It and all after it are older than `earlier`. Raises BadInput, if that may matter."""

    def unspelt(self, path: Path) -> Path:
        """Without the names that the command spells out, which are the same for every run."""
        names = list(path.parts)
        for name in self._same_for_all.intersection(names):
            names.remove(name)
        return Path(*names)

    def note_reserved(self, pattern: str) -> None:
        """Call before the solver is started."""

    def note_solver(self, pid: int) -> None:
        """Call once it has been."""

    def note_sent(self) -> None:
        """Call once the files are known not to have changed, before the run is finished."""
