"""Decides when a solver's files are whole. journal/feed.md says why this is the rule:

A step is whole once the solver has begun the next, and has closed this one's files; or once it has
exited with 0. If a file changes after all, the run is given up before it can count.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import os
import stat
from pathlib import Path
from typing import Callable, Collection, Iterator
from xml.etree import ElementTree

from quorra.errors import BadInput
from quorra.feed import deletion, patterns, selafin, vtk_files, xdmf
from quorra.feed.array_files import HDF5_SUFFIXES, NETCDF_SUFFIXES, Hdf5, Netcdf, reader_by_content
from quorra.feed.continued import lasts
from quorra.feed.hdf5_sources import arrays_behind
from quorra.feed.order import OrderUnknown, check_end_is_not_older, check_writing, in_order
from quorra.feed.output import Output, Part
from quorra.feed.ownership import Ownership
from quorra.feed.sharing import birth_of, is_since, stamp_of, status_of


def parts_of(path: Path | None) -> list[Part]:
    """Raises ElementTree.ParseError if the file is not whole."""
    if path and path.suffix.lower() in vtk_files.PIECED_SUFFIXES:
        return vtk_files.parts_of(path)
    return xdmf.parts_of(path) if path and path.suffix.lower() in xdmf.SUFFIXES else []


class Writers:
    """This user's processes on this machine that had files open when this was made."""

    def __init__(self) -> None:
        self._links: dict[str, list[str]] = {}  # in /proc, by the name of their file
        for process in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.stat(f"/proc/{process}").st_uid != os.getuid():
                    continue
                for descriptor in os.listdir(f"/proc/{process}/fd"):
                    link = f"/proc/{process}/fd/{descriptor}"
                    with contextlib.suppress(OSError):
                        self._links.setdefault(os.readlink(link), []).append(link)

    def of(self, files: set[Path], or_readers: bool = False) -> str:
        """Says which of them still writes one of these, if any does."""
        for name in (os.path.realpath(file) for file in files):
            for link in self._links.get(name, ()):
                with contextlib.suppress(OSError):
                    counts = or_readers or os.lstat(link).st_mode & stat.S_IWUSR
                    if counts and os.readlink(link) == name:
                        process = Path(link).parents[1]
                        program = (process / "comm").read_text(errors="replace").strip()
                        return f"process {process.name} ({program}) has {name} open for writing"
        return ""


def _written_again(file: Path) -> BadInput:
    return BadInput(
        f"the solver wrote to {file} again after it had begun the next step, so what was sent may "
        "be wrong.\n  If it must, feed its files once it has ended: "
        "sh -c 'SOLVER && quorra feed --field ...'"
    )


def _from_before(file: Path) -> BadInput:
    return BadInput(
        f"{file} is from before the solver began.\n  If it is left from a trial, remove it. If it "
        "is an input, let the solver's script copy it into place."
    )


def has_a_reader(path: Path) -> bool:
    suffixes = vtk_files.SUFFIXES + xdmf.SUFFIXES + NETCDF_SUFFIXES + HDF5_SUFFIXES
    try:
        return path.suffix.lower() in suffixes or (
            path.is_file() and bool(selafin.is_selafin(path) or reader_by_content(path))
        )
    except OSError:
        return True  # which will say why it cannot be read


def open_output(path: Path, ids: str = "", progress: selafin.Progress | None = None) -> Output:
    """`progress` is what has been read of it while it grew."""
    suffix = path.suffix.lower()
    if suffix in vtk_files.SUFFIXES:
        return vtk_files.Vtk(path, ids)
    if suffix in xdmf.SUFFIXES:
        return xdmf.Xdmf(path, ids)
    if suffix in NETCDF_SUFFIXES:
        return Netcdf(path, ids)
    if suffix in HDF5_SUFFIXES:
        return Hdf5(path, ids)
    if selafin.is_selafin(path):
        return selafin.Selafin(progress or selafin.Progress(path))
    if reader := reader_by_content(path):
        return reader(path, ids)
    raise BadInput(f"{path} is not VTK or XDMF by its name, nor NetCDF, HDF5 or SELAFIN.")


class Series:
    """The files that match one pattern, in the order of the numbers in their names.

    The solver began at `since`, by time_on_disk(); or that is 0, if it is not known. `arrays` are
    the names of those that will be sent, and `ids` is for Output. `writers` spares a search for
    them, if the files had all been begun before it was made.

    Attributes:
        held_by: which process keeps the next file from being whole, if one does.
    """

    def __init__(
        self,
        pattern: str,
        *,
        delete: bool,
        ids: str,
        since: float,
        arrays: Collection[str] = (),
        ownership: Ownership = Ownership(),
        writers: Writers | None = None,
    ) -> None:
        self.pattern = pattern
        self.exhausted = False
        self.held_by = ""
        self._delete, self._ids, self._since = delete, ids, since
        self._arrays, self._ownership, self._writers = arrays, ownership, writers
        self._done: dict[Path, int] = {}  # in order, with the times at which they were written
        self._stamps: dict[Path, tuple[int, int] | None] = {}  # None once deleted
        self._spent: set[Path] = set()  # to be deleted
        self._may_be_inputs: set[Path] = set()
        self.stubs = deletion.Stubs()
        self._sent_from: dict[Path, set[Path]] = {}  # each file read, and those with its values
        self._there_before = deletion.files_near(pattern) if delete and since else set()
        self._last_parts: list[Part] = []
        self._growing: selafin.Progress | None = None
        self._text_endings: dict[bool | None, list[Path]] = {True: [], False: [], None: []}

    def unread(self) -> list[Path]:
        return sorted(
            path for path in map(Path, patterns.matches(self.pattern)) if path not in self._stamps
        )

    def whole_outputs(self, solver_has_ended: bool) -> Iterator[Output]:
        """Those that have become whole. Each is closed before the next."""
        self.held_by = ""
        paths = self._unread_in_order(solver_has_ended)
        # One search of /proc serves for all whose next file had been seen before it.
        writers = functools.cache(lambda: self._writers or Writers())
        for path, following in zip(paths, [*paths[1:], None]):
            if not (following or solver_has_ended):
                yield from self._new_frames(path)
                return
            if not self._take_if_whole(path, following, solver_has_ended, writers):
                return
            with contextlib.closing(self._open(path)) as output:
                yield output
        self.exhausted = solver_has_ended
        if self.exhausted:
            self._check_endings()

    def check_unchanged(self, files: set[Path] | None = None) -> None:
        """By default, all that have been read."""
        for file in self._stamps if files is None else files:
            with contextlib.suppress(FileNotFoundError):
                if stamp_of(file) != self._stamps[file]:
                    raise _written_again(file)
        if files is None and (deleted := self.stubs.written_again()):
            raise _written_again(deleted)

    def check_are_new(self, taken: list[Path]) -> None:
        """Of the files that one field's steps came from. The first may be an initial state."""
        behind = [files - {path} for path, files in self._sent_from.items()]
        is_linked = self.pattern.lower().endswith(HDF5_SUFFIXES + NETCDF_SUFFIXES)
        shared = set().union(*behind) if is_linked and all(behind) else set()
        constant = shared if len(shared) == 1 else set()  # such as the bed
        for path in dict.fromkeys(taken[1:] or taken):
            for file in self._sent_from[path] - constant - {path} or {path}:
                self._ownership.check_is_new(file)

    def check_order(self, taken: Collection[Path], has_rising_times: bool) -> None:
        """Call once all are read. `taken` are those from which a step was sent."""
        if not self._since:  # or none was there before the solver began
            check_end_is_not_older(self._done, taken)
        if not has_rising_times:
            check_writing(self.pattern, self._done)

    def files_but(self, sent: Collection[Path]) -> set[Path]:
        """The real paths of its other files, and of those with their values."""
        others = (files for path, files in self._sent_from.items() if path.resolve() not in sent)
        return {file.resolve() for files in others for file in files}

    def spare(self, real_paths: Collection[Path]) -> None:
        self._spent = {file for file in self._spent if file.resolve() not in real_paths}

    def spare_inputs(self, outputs: Collection[Path]) -> None:
        """Keeps all but what the run is known to have written, and the real paths `outputs`."""
        unnamed = (one for one in self._spent if one.resolve() not in outputs)
        self._may_be_inputs = {one for one in unnamed if not self._ownership.is_new(one)}
        self._spent -= self._may_be_inputs

    def empty_spent(self, others: Collection[Series]) -> None:
        """Frees the space of what has been sent, unless it is open, or one of `others` needs it."""
        needed: set[Path] = set()
        for path in (path for other in others if self._spent for path in other.unread()):
            with contextlib.suppress(ElementTree.ParseError):
                needed.update(part.file.resolve() for part in parts_of(path))
            needed.add(path.resolve())
        files = {file for file in self._spent if file.resolve() not in needed}
        users = functools.cache(Writers)
        for file in (one for one in files if not users().of({one}, or_readers=True)):
            self.check_unchanged({file} & self._stamps.keys())
            self.stubs.replace(file)
            self._stamps[file] = None
            self._spent.remove(file)

    def delete_spent(self) -> str:
        """Call once the run counts. Says why some of what was sent is left, if any is."""
        if writer := Writers().of(self._spent) if self._spent else "":
            return writer
        self.check_unchanged(self._spent & self._stamps.keys())
        while self._spent:
            self._spent.pop().unlink(missing_ok=True)
        left = sorted(filter(Path.exists, self._may_be_inputs))
        remedy = "Name the files that it wrote, with --outputs PATTERN."
        return f"{left[0]} may be one of the solver's inputs.\n  {remedy}" if left else ""

    def _unread_in_order(self, ended: bool) -> list[Path]:
        # A listing may miss a file that is made meanwhile, but not one that was made before it.
        listed_first = set(self.unread())
        unread = {path: path.stat().st_mtime_ns for path in self.unread()}
        try:
            order = in_order(self.pattern, self._done | unread)
        except OrderUnknown:
            if ended:
                raise
            return []
        begun = [*self._done, *([self._growing.path] if self._growing else [])]
        for sent, path in zip(begun, order):
            if path != sent:
                raise BadInput(
                    f"{path} appeared after {sent} had been sent.\n  The numbers in the names that "
                    f"match {self.pattern} must rise in the order in which they are written."
                )
        del order[: len(self._done)]
        while order and order[-1] not in listed_first:
            order.pop()
        return order

    def _is_older_than_solver(self, file: Path) -> bool:
        if not (self._since and file.exists()):
            return False
        changed = status_of(file).st_ctime  # which a solver that moves or copies files cannot keep
        return not is_since(changed, self._since)

    def _take_if_whole(
        self, path: Path, following: Path | None, ended: bool, writers: Callable[[], Writers]
    ) -> bool:
        try:
            parts, later_parts = parts_of(path), parts_of(following)
        except ElementTree.ParseError as error:
            if ended:
                raise BadInput(f"{path} or the file after it is not whole: {error}.") from None
            return False
        # An array that several steps show, such as the bed, may well be one of the solver's inputs.
        shown = collections.Counter([*self._last_parts, *parts, *later_parts])
        sent = {
            one for one in shown if one.is_piece or (one.array in self._arrays and shown[one] == 1)
        }

        def outputs_among(some: list[Part]) -> set[Path]:
            others = {one.file for one in some if one.array and one not in sent}
            inputs = set(filter(self._is_older_than_solver, others))
            return {one.file for one in some if one in sent} | others - inputs

        own, later = outputs_among(parts), outputs_among(later_parts)
        left_over = sorted(filter(self._is_older_than_solver, own | later))
        if left_over and ended:
            raise _from_before(left_over[0])
        # Each rank writes its own piece, and goes on at its own pace.
        all_went_on = not (left_over or own & later) and all(map(Path.exists, own | later))
        if not (ended or all_went_on):
            return False
        self.held_by = (writers() if ended or not own else Writers()).of({path} | own)
        if self.held_by:
            return False

        behind = self._whole_files_behind(path, parts, following, later_parts, ended, writers)
        if behind is None:
            return False

        sent_from = {path} | {one.file for one in parts if one in sent}
        for file in sent_from | behind:
            self._ownership.check_is_own(file)
        read = {path} | own | behind | {one.file for one in parts if one.array in self._arrays}
        self._stamps |= {file: stamp_of(file) for file in read if file not in self._stamps}
        self._done[path] = path.stat().st_mtime_ns
        self._sent_from[path] = sent_from | behind
        self._last_parts = parts
        shown_again = {one.file for one in parts if shown[one] > 1} - sent_from
        spent = ({path} | own) - {one.file for one in later_parts} - shown_again
        if self._delete:
            self._spent |= {one for one in spent if self._is_ours(one, path, one in sent_from)}
        return True

    def _files_behind(self, path: Path | None, parts: list[Part]) -> Iterator[Path]:
        may_be_hdf5 = path and path.suffix.lower() not in vtk_files.SUFFIXES
        arrays = [(path, name) for name in self._arrays] if path and may_be_hdf5 else []
        arrays += [(one.file, one.where) for one in parts if one.array in self._arrays]
        for file, name in arrays:
            yield from (one for one, _ in arrays_behind(file, name) if one != file)

    def _whole_files_behind(
        self,
        path: Path,
        parts: list[Part],
        following: Path | None,
        later: list[Part],
        ended: bool,
        writers: Callable[[], Writers],
    ) -> set[Path] | None:
        """Those to which its HDF5 arrays refer, which are like pieces. None until all are whole."""
        own: set[Path] = set()
        try:
            for file in self._files_behind(path, parts):
                own.add(file)
            if not own:
                return own
            its_next = set(self._files_behind(following, later))
        except OSError:  # as of a file that is still being written
            self.held_by = Writers().of(own)
            if ended and not self.held_by:
                raise
            return None
        if ended:
            for file in sorted(own):
                if not file.exists():
                    raise BadInput(f"{path} has its values in {file}, which is missing.")
            # An initial state or a constant is wholly old, unlike a step that one rank has missed.
            old = set(filter(self._is_older_than_solver, own))
            for file in sorted(old):
                if old != own or not (file in its_next or file in self._stamps or not self._done):
                    raise _from_before(file)
        elif own & its_next or not its_next:
            return None
        elif any(not one.exists() or self._is_older_than_solver(one) for one in own | its_next):
            return None
        self.held_by = (writers() if ended else Writers()).of(own)
        return None if self.held_by else own

    def _is_ours(self, file: Path, step: Path, was_sent: bool) -> bool:
        """A solver may write to its inputs too, so a new time does not make a file an output."""
        real = file.resolve()
        if not self._since:
            return was_sent and (real.is_relative_to(Path.cwd()) or lasts(real))
        is_near = any(map(real.is_relative_to, (Path.cwd(), step.parent.resolve())))
        if not is_near or real in self._there_before:
            return False
        # The solver may have given an old file a new name, by a link or by moving it.
        made = birth_of(real)
        return not self._is_older_than_solver(real) and (
            made is None or is_since(made, self._since)
        )

    def _new_frames(self, path: Path) -> Iterator[Output]:
        try:
            if not selafin.is_selafin(path):
                return
            progress = self._growing or selafin.Progress(path)
            output = selafin.Selafin(progress, growing=True)
        except (EOFError, FileNotFoundError):
            return
        if output.end > progress.frames:
            self._growing = progress
            yield output
            progress.frames = output.end

    def _open(self, path: Path) -> Output:
        if path.suffix.lower() in vtk_files.SUFFIXES:
            self._text_endings[vtk_files.ends_in_a_number(path)].append(path)
            self._check_endings()
        progress, self._growing = self._growing, None
        if progress and not progress.is_unchanged():
            raise _written_again(path)
        return open_output(path, self._ids, progress)

    def _check_endings(self) -> None:
        """Some writers end with no newline, but then they always do. One file cannot show that."""
        bare, ended = self._text_endings[True], self._text_endings[False]
        if bare and (ended or (self.exhausted and len(bare) == 1)):
            raise BadInput(
                f"{bare[0]} may have been cut short, since it does not end its last line.\n  Was "
                f"its disk full? If it is whole, let the solver's script end it: echo >> {bare[0]}"
            )
