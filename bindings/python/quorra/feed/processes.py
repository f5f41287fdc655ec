"""This user's processes on this machine, as /proc shows them."""

from __future__ import annotations

import contextlib
import os
import re
from pathlib import Path
from typing import Iterable, Iterator

_SHELLS = re.compile(r"(ba|da|a|k|mk|z|c|tc|fi)?sh|ksh93|busybox")
_WHERE_IT_HAS_BEEN = "PWD", "OLDPWD", "_"


def words_in(texts: Iterable[str]) -> list[str]:
    return [word for text in texts for word in re.split(r"""[\s=:@"';&|<>]+""", text) if word]


class Process:
    """Raises OSError if it has gone, or is not this user's."""

    def __init__(self, pid: int) -> None:
        self.pid, folder = pid, Path(f"/proc/{pid}")
        facts = (folder / "stat").read_bytes().rpartition(b")")[2].split()
        self.parent, self.session = int(facts[1]), int(facts[3])
        self.began = int(facts[19]) / os.sysconf("SC_CLK_TCK")  # by CLOCK_BOOTTIME
        self.folder = os.readlink(folder / "cwd")
        self.program = Path(os.readlink(folder / "exe").removesuffix(" (deleted)")).name
        self.command = os.fsdecode((folder / "cmdline").read_bytes()).rstrip("\0").split("\0")
        words = os.fsdecode((folder / "environ").read_bytes()).split("\0")
        self.environment = dict(word.partition("=")[::2] for word in words)
        self.run = self.environment.get("QUORRA_RUN")

    def pipes(self, *descriptors: int) -> set[str]:
        found = set()
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                found.add(os.readlink(f"/proc/{self.pid}/fd/{descriptor}"))
        return {one for one in found if one.startswith("pipe:")}

    def is_shell(self) -> bool:
        return bool(_SHELLS.fullmatch(self.program))

    def is_twin_of(self, other: Process) -> bool:
        """It runs the same script, or is a subshell of the same terminal's shell."""
        is_a_script = len(self.command) > 1
        is_alike = self.command[:2] == other.command[:2]
        return is_alike and (is_a_script or self.session == other.session)

    def is_untouched(self) -> bool:
        """It has not read or written a byte, nor has a child that it has waited for."""
        with contextlib.suppress(OSError):
            return Path(f"/proc/{self.pid}/io").read_text().startswith("rchar: 0\nwchar: 0\n")
        return False

    def was_told(self, name: str) -> bool:
        return any(name in one for one in (*self.command, *self.environment.values()))

    def sees(self, folder: Path) -> bool:
        """Each job may have a /tmp of its own."""
        return os.path.exists(its := f"/proc/{self.pid}/root{folder}") and folder.samefile(its)

    def paths_in_command(self) -> set[Path]:
        words = (word for word in words_in(self.command) if re.search(r"[./]", word))
        return {Path(os.path.realpath(Path(self.folder, word))) for word in words}

    def settings(self) -> set[str]:
        return {value for name, value in self.environment.items() if name not in _WHERE_IT_HAS_BEEN}


def processes() -> Iterator[Process]:
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            if os.stat(f"/proc/{name}").st_uid == os.getuid():
                yield Process(int(name))


def ancestors() -> Iterator[Process]:
    """The nearest first, for as long as they are this user's."""
    pid = os.getppid()
    with contextlib.suppress(OSError, IndexError):
        while True:
            yield (process := Process(pid))
            pid = process.parent


def relatives(ours: list[Process]) -> Iterator[tuple[Process, Process | None]]:
    """Each other process, and the nearest of `ours`, the ancestors, that it descends from too."""
    everyone, shared = {one.pid: one for one in processes()}, {one.pid: one for one in ours}
    for process in everyone.values():
        pid, seen = process.pid, set[int]()
        while pid in everyone and pid not in (*shared, *seen, os.getpid()):
            seen.add(pid)
            pid = everyone[pid].parent
        if seen:
            yield process, shared.get(pid)


def readers_of(writers: list[Process], others: list[Process]) -> set[int]:
    """The ids of those that are further down the writers' pipelines."""
    found: set[int] = set()
    while writers:
        pipes = set().union(*(one.pipes(1, 2) for one in writers))
        writers = [one for one in others if one.pid not in found and one.pipes(0) & pipes]
        found.update(one.pid for one in writers)
    return found
