"""Whose are the files of a solver that the feed did not start? journal/feed.md gives the rules."""

from __future__ import annotations

import contextlib
import filecmp
import fnmatch
import functools
import hashlib
import json
import os
import re
import time
from pathlib import Path
from typing import Any

from quorra.errors import BadInput, QuorraError
from quorra.feed.processes import Process, ancestors, readers_of, relatives, words_in
from quorra.feed.sharing import (
    Sharing,
    birth_of,
    leave_note,
    machine_and_device,
    names_run,
    time_on_disk,
)
from quorra.feed.shell_jobs import only_jobs_make_the_fed_folder

_JOB_IDS = "SLURM_JOB_ID", "JOB_ID", "PBS_JOBID", "LSB_JOBID", "OAR_JOB_ID"
# The names that each way of making a temporary folder gives by default. The group is random.
_TEMPORARY_NAMES = {
    "mktemp": r"tmp\.([A-Za-z0-9]{10})",
    "mkdtemp|TemporaryDirectory": "tmp([a-z0-9_]{8})",
}
_LEAST_TELLING_PID = 1000  # a lower number may well be in a path by chance
_SERVERS = "quorra", "etcd"
_LONGEST_SCRIPT = 2**18
_PATIENCE_S = 2
_TICK_S = 0.03  # more than those of the clocks that stamp files and processes


def _name_for(path: Path) -> str:
    name = os.fsencode(f"{machine_and_device(path.stat().st_dev)} {path}")
    return hashlib.sha256(name).hexdigest()[:24]


class _Note:
    """What the last feed from a folder has left for the next, beside the study's locks.

    Attributes:
        versions: those of the files that it sent as `run`.
        contested: when a feed last found another run at work there, by CLOCK_BOOTTIME.
    """

    def __init__(self, study_dir: Path, folder: Path) -> None:
        self._file = study_dir / "locks" / f"fed-{_name_for(folder)}"
        self.run, self.versions, self.contested = "", [""], 0.0
        with contextlib.suppress(OSError, ValueError):
            self.run, self.versions, self.contested = json.loads(self._file.read_text())

    def write(self) -> None:
        leave_note(self._file, [self.run, self.versions, self.contested])


def _version_of(file: Path) -> str:
    status = file.stat()
    return f"{file.name} {status.st_ino} {status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


def _wildcards(file: Path, pattern: str) -> dict[str, str]:
    """What `pattern` spells out of each name in the file's path. The rest could be any run's."""
    pairs = zip(reversed(file.parts), reversed(Path(pattern).parts))
    matched = ((name, part) for name, part in pairs if fnmatch.fnmatchcase(name, part))
    return {name: re.sub(r"\[.+?\]", "?", part) for name, part in matched}


def _text_of_script(file: Path, is_script: bool = False) -> str:
    """Without its comments. Nothing, if it is no script."""
    with contextlib.suppress(OSError):
        if file.is_file() and file.stat().st_size <= _LONGEST_SCRIPT:
            text = file.read_text(errors="replace")
            if "\0" not in text and (is_script or text.startswith("#!") or "feed" in text):
                return re.sub(r"(?m)(^|\s)#.*", "", text)
    return ""


def _text_of(script: Process) -> str:
    return "\n".join([" ".join(script.command), *map(_text_of_script, script.paths_in_command())])


def _without_lists(paths: set[Path]) -> set[Path]:
    """Paths that differ only in their numbers are taken for the runs' own, but for their folder."""
    alike: dict[str, list[Path]] = {}
    for path in paths:
        alike.setdefault(re.sub(r"\d[\d.]*", "0", str(path)), []).append(path)
    return {Path(os.path.commonpath(some)) for some in alike.values()}


class Provenance(Sharing):
    """For a feed without a command, which has no lock to show that its solver wrote alone."""

    _OTHER_REMEDY = "let the feed start the solver, after --"

    def __init__(self, job: dict[str, Any]) -> None:
        super().__init__(job.get("launch"))
        self._launch: dict[str, Any] | None = job.get("launch")
        self._study_dir = Path(job["dir"]).resolve()
        self._id, self._values = os.environ.get("QUORRA_RUN", ""), job.get("own_values", [])
        self._ancestors = list(ancestors())
        self._notes: dict[Path, _Note] = {}
        self._sent: dict[Path, list[str]] = {}  # the versions, by folder
        self._searched: set[Path] = set()

    def check_is_own(self, file: Path, pattern: str = "") -> None:
        real = file.resolve()
        try:
            super().check_is_own(file)
            if self.is_in_work_dir(real) or not self._id.isdecimal():  # attaching refuses that
                return
            if why := self._why_doubtful(real, _wildcards(file, pattern)):
                raise BadInput(
                    f"{real} may hold another run's values: {why}.\n  Put the run's number in its "
                    f"path, and spell it out in --field. Or {self._OTHER_REMEDY}. If you know "
                    "that no other run can have written it, give --own-files."
                )
        except BadInput:
            # A run's own refusal must not hide another's from its next attempt.
            leave_note(self._refusal_of(real), "several" if self._was_refused(real) else self._id)
            raise

    def check_is_new(self, file: Path) -> None:
        if not (self._launch and self._work_dir):
            return
        for template in (Path(os.path.normpath(one)) for one in self._launch["templates"]):
            is_outside = template.is_absolute() or template.parts[:1] == ("..",)
            copy = self._work_dir / (template.name if is_outside else template)
            if not file.resolve().is_relative_to(copy):
                continue
            original = Path(self._launch["home"], template, file.resolve().relative_to(copy))
            if original.is_file() and not self._is_written_by_script(file):
                if filecmp.cmp(original, file, shallow=False):
                    raise BadInput(
                        f"{file} is only a copy of {original}, which the solver has not replaced."
                        "\n  Did it stop early? Keep old output out of the study's templates. If "
                        "every run is to send this file, give --own-files."
                    )

    def check_follows(self, file: Path, earlier: Path) -> None:
        """By the time of its inode, since a copy may keep that of its contents."""
        changed = file.stat().st_ctime
        if changed + changed.is_integer() < self._script_began < earlier.stat().st_mtime:
            raise BadInput(
                f"{file} is from before this run began, and {earlier}, which comes before it, is "
                "not. So it is left from another run or attempt.\n  Let the script empty that "
                "folder first. If it is this run's all the same, give --own-files."
            )

    def doubt_order(self, file: Path, earlier: Path) -> None:
        raise BadInput(
            f"{file} is older than {earlier}, which comes before it, so it may be left from a "
            "trial, or from a try that went further.\n  Let the script remove such files before it "
            "starts the solver. If it is this run's all the same, give --own-files."
        )

    @functools.cached_property
    def _script_began(self) -> float:
        """By the disk's clock."""
        began = min(one.began for one in (Process(os.getpid()), *self._script()))
        return time_on_disk() - (time.clock_gettime(time.CLOCK_BOOTTIME) - began) - _TICK_S

    def note_sent(self) -> None:
        for folder, versions in self._sent.items():
            note = _Note(self._study_dir, folder)
            note.run, note.versions = self._id, versions
            note.write()

    def _is_written_by_script(self, file: Path) -> bool:
        script = Process(os.getpid()), *self._ancestors  # a shell may exec its last command
        began = min((one.began for one in script if one.run == self._id), default=None)
        return began is not None and self._is_written_since(file, began)

    def _is_written_since(self, file: Path, began: float) -> bool:
        """By their ages, since the disk may have a clock of its own."""
        age = time_on_disk() - (written := file.stat().st_mtime) + written.is_integer()
        return age + _TICK_S < time.clock_gettime(time.CLOCK_BOOTTIME) - began

    def _why_doubtful(self, file: Path, wildcards: dict[str, str]) -> str:
        if file.parent not in self._notes:
            self._notes[file.parent] = _Note(self._study_dir, file.parent)
        note, version = self._notes[file.parent], _version_of(file)
        if note.run != self._id and version in note.versions:
            return f"it has not been written since it was sent as run {note.run}"
        if self._launch and file.stat().st_ctime < self._launch["since"]:
            return ""  # it is one of the study's inputs
        # The folders above the study's are the same for every run, whatever their names.
        above = os.path.commonpath([file.parent, self._study_dir])
        names = self.unspelt(file.relative_to(above))
        telling = self._telling_part(file, names, wildcards)
        seems_named = names_run(telling, int(self._id), self._values)
        is_named = seems_named and not self._was_refused(file)
        if not (is_named and names_run(telling.parent / "-", int(self._id), self._values)):
            self._sent.setdefault(file.parent, []).append(version)
        if is_named:
            return ""
        if self._launch and file.stat().st_ctime < self._began:
            return "it was written before this attempt began"
        why = self._why_shared(file, names)
        return "another run has tried to send it too" if why and seems_named else why

    def _telling_part(self, file: Path, names: Path, wildcards: dict[str, str]) -> Path:
        """Those of `names` that are not known to be in another run's path too."""
        kept = []
        for at in [*reversed(file.parents), file][1:]:
            is_common = at in self._common_paths or at.name in self._common_names
            if at.name in names.parts and not (is_common or self._is_shared_temporary(at)):
                kept.append(self._without_chance(wildcards.get(at.name, at.name)))
            elif at == file:
                kept.append("-")  # or a folder would lose what looks like a suffix
        return Path(*kept)

    @functools.cached_property
    def _relatives(self) -> list[tuple[Process, Process | None]]:
        """All that could be at another run."""
        pairs = [pair for pair in relatives(self._ancestors) if pair[0].program not in _SERVERS]
        kin = [one for one, ancestor in pairs if ancestor and one.run in (None, self._id)]
        readers = readers_of([Process(os.getpid()), *self._ancestors[:1]], kin)
        return [pair for pair in pairs if pair[0].pid not in readers]

    @functools.cached_property
    def _launchers_settings(self) -> set[str]:
        above = [one for one in self._ancestors if self._launch and one.run is None]
        return set().union(*(one.settings() for one in above))

    @functools.cached_property
    def _common_paths(self) -> set[Path]:
        """Those that the launcher, the runs' scripts or another run have, with their folders."""
        settings, paths = self._launchers_settings | set(self._script_words), set()
        for other, ancestor in self._relatives:
            if other.run not in (None, self._id) and self._is_in_study(other):
                settings |= other.settings()
                paths |= other.paths_in_command()
            elif other.run is None and ancestor and self._is_driver(ancestor):
                told, is_fork = other.paths_in_command(), other.command == ancestor.command
                paths |= _without_lists(told) if is_fork else told
        paths |= {Path(os.path.realpath(one)) for one in settings if one.startswith("/")}
        return {at for path in paths for at in (path, *path.parents)}

    @functools.cached_property
    def _common_names(self) -> set[str]:
        """A bare number or word is in a script for too many other reasons."""
        relative = (one for one in self._launchers_settings if not one.startswith("/"))
        names = {
            name.strip("()") for one in (*self._script_words, *relative) for name in one.split("/")
        }
        return {name for name in names if re.search(r"\d", name) and re.search("[A-Za-z]", name)}

    @functools.cached_property
    def _script_words(self) -> list[str]:
        """Of the scripts that the launcher's runs all have, without a placeholder filled in."""
        if not self._launch:
            return []
        home, words = Path(self._launch["home"]), []
        line = words_in([self._launch["line"].replace("{home}", str(home))])
        files = {home / word for word in line}
        for script in (one for one in self._ancestors if one.run == self._id):
            for path in script.paths_in_command():
                its_own = path.relative_to(os.path.commonpath([path, self._study_dir]))
                if not (self.is_in_work_dir(path) or names_run(its_own, self._run, self._values)):
                    files.add(path)
        for file in files:
            with contextlib.suppress(OSError):
                if file.stat().st_mtime <= self._launch["since"]:
                    words += words_in([_text_of_script(file)])
        return words

    def _refusal_of(self, file: Path) -> Path:
        return self._study_dir / "locks" / f"refused-{_name_for(file)}"

    def _was_refused(self, file: Path) -> bool:
        """To another run, which has thus come to the same path since these runs were started."""
        with contextlib.suppress(OSError, ValueError):
            note = self._refusal_of(file)
            is_recent = not self._launch or note.stat().st_mtime >= self._launch["since"]
            return is_recent and json.loads(note.read_text()) != self._id
        return False

    @functools.cached_property
    def _script_text(self) -> str:
        return "\n".join(self._own_texts())

    def _own_texts(self) -> list[str]:
        return [*map(_text_of, [*self._script(), *self._ancestors[1:2]])]

    def _own_pids(self) -> list[int]:
        return [os.getpid(), *(one.pid for one in self._script())]

    @functools.cached_property
    def _shapes_made(self) -> list[str]:
        """Of the temporary names that this run's scripts ask for."""
        text = self._script_text
        shapes = [shape for way, shape in _TEMPORARY_NAMES.items() if re.search(way, text)]
        for line in re.findall(r"mktemp.*", text):
            for before, random, after in re.findall(r"""([^\s/"'=]*?)(X{3,})([\w.-]*)""", line):
                fixed = [re.escape(one) for one in re.split(r"\$\{\w+\}|\$\w+|\$\$", before)]
                shapes.append(f"{'.*'.join(fixed)}([A-Za-z0-9]{{{len(random)}}}){re.escape(after)}")
        return shapes

    @functools.cached_property
    def _temporary_names(self) -> re.Pattern[str]:
        return re.compile("|".join([*_TEMPORARY_NAMES.values(), *self._shapes_made]))

    def _without_chance(self, name: str) -> str:
        """One in 62 of mktemp's names ends in a given run's digit."""
        if not (found := self._temporary_names.fullmatch(name)):
            return name
        start, end = found.span(found.lastindex or 0)
        return f"{name[:start]}-{name[end:]}"

    def _is_shared_temporary(self, path: Path) -> bool:
        """It has the name that mktemp gives, but was not made by that for this run alone."""
        if not self._temporary_names.fullmatch(path.name):
            return False
        # Such a folder is made private, but `cp -a case/. $folder` gives it the case's mode.
        is_asked_for = any(re.fullmatch(shape, path.name) for shape in self._shapes_made)
        is_random = is_asked_for and path.name not in self._script_text
        if (path.stat().st_mode & 0o077 and not is_random) or path in self._common_paths:
            return True
        if not self._launch:
            return False
        if (birth := birth_of(path)) is not None:
            return birth < min(self._launch["since"], self._began)
        inherited = (value for one in self._script()[-1:] for value in one.settings())
        return any(path.name in value.split("/") for value in inherited)

    def _why_shared(self, file: Path, names: Path) -> str:
        folder, numbers = file.parent, set(re.findall(r"\d+", str(names)))
        pids = {str(pid) for pid in self._own_pids() if pid >= _LEAST_TELLING_PID}
        made = [
            at
            for at in (file, *file.parents)
            if at.name in names.parts and self._temporary_names.fullmatch(at.name)
        ]
        is_temporary = bool(pids & numbers) or not all(map(self._is_shared_temporary, made))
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
        elif self._is_concurrent and self._launch["on_one_machine"]:
            return "its path does not name this run, and other runs share this machine"
        elif self._is_concurrent and not (is_scratch or is_local):
            return "its path does not name this run, and other machines can write there"
        if folder in self._searched:  # a rival that came later would change the files
            return ""
        self._searched.add(folder)
        return self._why_contested(file, is_here, is_temporary, job_ids)

    @functools.cached_property
    def _is_concurrent(self) -> bool:
        """`quorra concurrency` may have raised what the study file says."""
        assert self._launch and self._work_dir
        if self._launch["concurrent"]:
            return True
        with contextlib.suppress(QuorraError, OSError, ImportError):
            from quorra._api import Api  # which needs xarray

            settings = Api.of_directory(self._study_dir, _PATIENCE_S).json("/v1/status")["settings"]
            if settings and min(settings["concurrency"], settings["run_count"]) > 1:
                return True
        for run in self._work_dir.parent.parent.iterdir():  # it may have been lowered again
            with contextlib.suppress(OSError):
                if any(run.iterdir()) and run.stat().st_mtime > self._began:
                    return True
        return False

    def _script(self) -> list[Process]:
        """The ancestors that were started for this run; or else the parent."""
        return [one for one in self._ancestors if one.run == self._id] or self._ancestors[:1]

    def _is_in_study(self, other: Process) -> bool:
        return Path(other.environment.get("QUORRA_DIR", "/")).resolve() == self._study_dir

    def _is_driver(self, ancestor: Process | None) -> bool:
        """As xargs, make or a pool is, whose other children are taken to be at other runs."""
        if not ancestor or self._launch or ancestor.is_shell() or ancestor.run == self._id:
            return False
        return ancestor is self._ancestors[0] or (
            ancestor.pid > 1 and ancestor.session == os.getsid(0)
        )

    def _is_made_apart_from(self, file: Path, ancestor: Process | None) -> bool:
        """Whether mktemp made its place below that ancestor, whose other children thus lack it."""
        made = [name for name in file.parts if self._temporary_names.fullmatch(name)]
        for one, parent in zip(self._ancestors, [*self._ancestors[1:], None]) if made else ():
            is_fork = parent is not None and parent.command == one.command
            may_make = one.is_shell() and not (is_fork or one.was_told(made[-1]))
            if one is ancestor:
                return may_make and only_jobs_make_the_fed_folder(_text_of(one))
            if may_make and "mktemp" in _text_of(one):
                return True
        return False

    def _why_contested(self, file: Path, is_here: bool, is_temporary: bool, jobs: set[str]) -> str:
        """All who could write there are on this machine. Is one of them at another run?"""
        folder, note = file.parent, self._notes[file.parent]

        def is_rival(other: Process, ancestor: Process | None) -> bool:
            if other.run in (self._id, note.run):  # whose solver ended before ours
                return False
            if any(other.environment.get(one) != os.environ[one] for one in jobs):
                return False
            is_kin = ancestor is not None and other.session == os.getsid(0)
            if is_kin and file in other.paths_in_command() and "feed" not in other.command:
                return True
            is_driven = self._is_driver(ancestor)  # so it has only what it is told
            if is_temporary and (is_driven or self._is_made_apart_from(file, ancestor)):
                told = {*other.paths_in_command(), *map(Path, [other.folder, *other.settings()])}
                return any(path.is_relative_to(folder) for path in told)
            if is_driven and ancestor and other.command == ancestor.command:
                if other.is_untouched() and self._is_written_since(file, other.began):
                    self._searched.discard(folder)  # its next file may be older
                    return False  # a pool's spare worker
            if is_driven and other.folder in (str(folder), os.getcwd()):
                return True
            if other.folder == os.getcwd():
                return bool(other.run) or any(map(other.is_twin_of, self._ancestors[:1]))
            return bool(other.run) and not is_here and self._is_in_study(other)

        for other, ancestor in self._relatives:
            if is_rival(other, ancestor) and other.sees(folder):
                note.contested = time.clock_gettime(time.CLOCK_BOOTTIME)
                note.write()
                return f"process {other.pid} seems to be at another run, and can write there too"
        if note.contested > min((one.began for one in self._script()), default=0):
            return "two runs have been at work there at once"
        return ""


class Reserved(Provenance):
    """For a feed with a command, whose solver began at `since`, by time_on_disk().

    A link that the solver makes can lead out of what was reserved. Such files are held to the
    rules for a feed without a command.
    """

    _OTHER_REMEDY = "give --field that path, and not a link to it"

    def __init__(self, job: dict[str, Any], since: float) -> None:
        super().__init__(job)
        self._command, self._since = job["command"], since
        self._folders: dict[str, tuple[Path, Path]] = {}  # by pattern: as spelt, and as reserved
        self._solver = 0
        self._umask = os.umask(0o077)
        os.umask(self._umask)

    def note_reserved(self, pattern: str) -> None:
        folder = Path(os.path.dirname(re.split(r"[*?[]", pattern)[0]))
        self._folders[pattern] = folder, Path(os.path.realpath(folder))

    def note_solver(self, pid: int) -> None:
        self._solver = pid

    def check_is_own(self, file: Path, pattern: str = "") -> None:
        if self._has_strayed(file, pattern):
            super().check_is_own(file, pattern)
        else:
            Sharing.check_is_own(self, file)

    def _has_strayed(self, file: Path, pattern: str) -> bool:
        if pattern not in self._folders or not fnmatch.fnmatchcase(str(file), str(Path(pattern))):
            return False
        (spelt, reserved), real = self._folders[pattern], file.resolve()
        if real.is_relative_to(Path.cwd()) or not file.is_relative_to(spelt):
            return False
        if real == reserved / file.relative_to(spelt) or real.stat().st_ctime < self._since:
            return False
        return not any(map(self._is_new_temporary, real.parents))

    def _is_new_temporary(self, folder: Path) -> bool:
        """By its mode, whatever its prefix: mkdir would not have made it private."""
        status, born = folder.stat(), birth_of(folder)
        is_private = status.st_mode & 0o077 == 0 and self._umask & 0o077 != 0o077
        if not (is_private and born and born >= self._since and re.search(r"\w{6}$", folder.name)):
            return False
        return not any(folder.name in text for text in (self._script_text, *os.environ.values()))

    def _own_pids(self) -> list[int]:
        return [*super()._own_pids(), self._solver]

    def _own_texts(self) -> list[str]:
        files = map(Path, words_in(self._command))
        scripts = (_text_of_script(file, file.suffix in (".sh", ".py")) for file in files)
        return [*super()._own_texts(), " ".join(self._command), *scripts]
