"""Whose are the files of a solver that the feed did not start? journal/feed.md gives the rules."""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import re
import time
from pathlib import Path
from typing import Any, Iterator

from quorra.errors import BadInput
from quorra.feed.sharing import Sharing, machine_and_device, names_run

_JOB_IDS = "SLURM_JOB_ID", "JOB_ID", "PBS_JOBID", "LSB_JOBID", "OAR_JOB_ID"
_MADE_BY_MKTEMP = re.compile(r"tmp\.[A-Za-z0-9]{10}|tmp[a-z0-9_]{8}")
_LEAST_TELLING_PID = 1000  # a lower number may well be in a path by chance


class _Process:
    """Raises OSError if it has gone, or is not this user's."""

    def __init__(self, pid: int) -> None:
        self.pid, folder = pid, Path(f"/proc/{pid}")
        facts = (folder / "stat").read_bytes().rpartition(b")")[2].split()
        self.parent, self.session = int(facts[1]), int(facts[3])
        self.began = int(facts[19]) / os.sysconf("SC_CLK_TCK")  # by CLOCK_BOOTTIME
        self.folder = os.readlink(folder / "cwd")
        self.script = (folder / "cmdline").read_bytes().rstrip(b"\0").split(b"\0")[:2]
        words = os.fsdecode((folder / "environ").read_bytes()).split("\0")
        self.environment = dict(word.partition("=")[::2] for word in words)

    def is_twin_of(self, other: _Process) -> bool:
        """It runs the same script, or is a subshell of the same terminal's shell."""
        is_a_script = len(self.script) > 1
        return self.script == other.script and (is_a_script or self.session == other.session)

    def sees(self, folder: Path) -> bool:
        """Each job may have a /tmp of its own."""
        return os.path.exists(its := f"/proc/{self.pid}/root{folder}") and folder.samefile(its)


def _processes() -> Iterator[_Process]:
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            if os.stat(f"/proc/{name}").st_uid == os.getuid():
                yield _Process(int(name))


def _ancestors() -> Iterator[_Process]:
    """The nearest first, for as long as they are this user's."""
    pid = os.getppid()
    with contextlib.suppress(OSError, IndexError):
        while True:
            yield (process := _Process(pid))
            pid = process.parent


class _Note:
    """What the last feed from a folder has left for the next, beside the study's locks.

    Attributes:
        versions: those of the files that it sent as `run`.
        contested: when a feed last found another run at work there, by CLOCK_BOOTTIME.
    """

    def __init__(self, study_dir: Path, folder: Path) -> None:
        name = os.fsencode(f"{machine_and_device(folder.stat().st_dev)} {folder}")
        self._file = study_dir / "locks" / f"fed-{hashlib.sha256(name).hexdigest()[:24]}"
        self.run, self.versions, self.contested = "", [""], 0.0
        with contextlib.suppress(OSError, ValueError):
            self.run, self.versions, self.contested = json.loads(self._file.read_text())

    def write(self) -> None:
        with contextlib.suppress(OSError):
            file = os.open(self._file, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o644)
            with open(file, "w") as stream:
                json.dump([self.run, self.versions, self.contested], stream)


def _version_of(file: Path) -> str:
    status = file.stat()
    return f"{file.name} {status.st_ino} {status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


class Provenance(Sharing):
    """For a feed without a command, which has no lock to show that its solver wrote alone."""

    def __init__(self, job: dict[str, Any]) -> None:
        super().__init__(job.get("launch"))
        self._launch: dict[str, Any] | None = job.get("launch")
        self._study_dir = Path(job["dir"]).resolve()
        self._id, self._values = os.environ.get("QUORRA_RUN", ""), job.get("own_values", [])
        self._ancestors = list(_ancestors())
        self._notes: dict[Path, _Note] = {}
        self._sent: dict[Path, list[str]] = {}  # the versions, by folder
        self._searched: set[Path] = set()

    def check_is_own(self, file: Path) -> None:
        super().check_is_own(file)
        real = file.resolve()
        if self.is_in_work_dir(real) or not self._id.isdecimal():  # attaching refuses the second
            return
        if not (why := self._why_doubtful(real)):
            return
        raise BadInput(
            f"{real} may hold another run's values: {why}.\n  Put the run's number in its path, or "
            "let the feed start the solver, after --. If you know that no other run can have "
            "written it, give --own-files."
        )

    def note_sent(self) -> None:
        for folder, versions in self._sent.items():
            note = _Note(self._study_dir, folder)
            note.run, note.versions = self._id, versions
            note.write()

    def _why_doubtful(self, file: Path) -> str:
        # The folders above the study's are the same for every run, whatever their names.
        above = os.path.commonpath([file.parent, self._study_dir])
        names = self.unspelt(file.relative_to(above))
        if names_run(names, int(self._id), self._values):
            return ""
        if file.parent not in self._notes:
            self._notes[file.parent] = _Note(self._study_dir, file.parent)
        note, version = self._notes[file.parent], _version_of(file)
        if note.run != self._id and version in note.versions:
            return f"it has not been written since it was sent as run {note.run}"
        if self._launch and file.stat().st_ctime < self._launch["since"]:
            return ""  # it is one of the study's inputs
        if self._launch and file.stat().st_ctime < self._began:
            return "it was written before this attempt began"
        self._sent.setdefault(file.parent, []).append(version)
        return self._why_shared(file.parent, names)

    def _why_shared(self, folder: Path, names: Path) -> str:
        numbers = set(re.findall(r"\d+", str(names)))
        pids = {str(one.pid) for one in self._script() if one.pid >= _LEAST_TELLING_PID}
        is_temporary = bool(pids & numbers) or any(map(_MADE_BY_MKTEMP.fullmatch, names.parts))
        job_ids = {one for one in _JOB_IDS if os.environ.get(one, "").split(".")[0] in numbers}
        is_scratch = is_temporary or bool(job_ids)
        is_local = bool(machine_and_device(folder.stat().st_dev))
        is_here = not self._launch and folder.is_relative_to(Path.cwd())
        if not self._launch:
            if not (is_scratch or is_here):
                return "its path does not name this run, and it is outside the current folder"
            if not (is_scratch or is_local):
                return "its path does not name this run, and other machines can write there"
        elif is_temporary:
            return ""
        elif self._launch["concurrent"] and self._launch["on_one_machine"]:
            return "its path does not name this run, and other runs share this machine"
        elif self._launch["concurrent"] and not (is_scratch or is_local):
            return "its path does not name this run, and other machines can write there"
        if folder in self._searched:  # a rival that came later would change the files
            return ""
        self._searched.add(folder)
        return self._why_contested(folder, is_here, job_ids)

    def _script(self) -> list[_Process]:
        """The ancestors that were started for this run; or else the parent."""
        own = [one for one in self._ancestors if one.environment.get("QUORRA_RUN") == self._id]
        return own or self._ancestors[:1]

    def _why_contested(self, folder: Path, is_here: bool, job_ids: set[str]) -> str:
        """All who could write there are on this machine. Is one of them at another run?"""
        note, ours = self._notes[folder], {os.getpid(), *(one.pid for one in self._ancestors)}

        def is_rival(other: _Process) -> bool:
            run = other.environment.get("QUORRA_RUN")
            if other.pid in ours or run in (self._id, note.run):  # whose solver ended before ours
                return False
            if any(other.environment.get(one) != os.environ[one] for one in job_ids):
                return False
            if other.folder == os.getcwd():
                return bool(run) or any(map(other.is_twin_of, self._ancestors[:1]))
            its_study = Path(other.environment.get("QUORRA_DIR", "/")).resolve()
            return bool(run) and not is_here and its_study == self._study_dir

        for other in _processes():
            if is_rival(other) and other.sees(folder):
                note.contested = time.clock_gettime(time.CLOCK_BOOTTIME)
                note.write()
                return f"process {other.pid} seems to be at another run, and can write there too"
        if note.contested > min((one.began for one in self._script()), default=0):
            return "two runs have been at work there at once"
        return ""
