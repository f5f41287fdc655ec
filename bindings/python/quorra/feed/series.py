"""Decides when a solver's files are whole. journal/feed.md says why this is the rule:

A step is whole once the solver has begun the next, and has closed this one's files; or once it has
exited with 0. If a file changes after all, the run is given up before it can count.
"""

from __future__ import annotations

import contextlib
import glob
import os
import re
import stat
from pathlib import Path
from typing import Any, Iterator
from xml.etree import ElementTree

from quorra.errors import BadInput
from quorra.feed import vtk_files, xdmf
from quorra.feed.array_files import Hdf5, Netcdf
from quorra.feed.output import Output
from quorra.feed.selafin import Selafin, is_selafin

_NUMBER = re.compile(r"(\d+(?:\.\d+)?(?:[eEdD][-+]\d+)?)")


def _order(path: Path) -> list[Any]:
    """So that out-9.5.vtu comes before out-10.vtu."""
    pieces: list[Any] = _NUMBER.split(str(path))
    pieces[1::2] = [float(number.lower().replace("d", "e")) for number in pieces[1::2]]
    return pieces


def _stamp(path: Path) -> tuple[int, int]:
    with path.open("rb") as file:  # which makes an NFS client ask its server
        status = os.fstat(file.fileno())
    return status.st_size, status.st_mtime_ns


def _files_named_in(path: Path, within: str) -> set[Path]:
    """Where a parallel file has its pieces, or XDMF the arrays below elements named `within`.

    Raises ElementTree.ParseError if the file is not whole.
    """
    names: list[str] = []
    if path.suffix.lower() in vtk_files.PIECED_SUFFIXES:
        names = [one.get("Source", "") for one in ElementTree.parse(path).iter("Piece")]
    elif path.suffix.lower() in xdmf.SUFFIXES:
        for item in ElementTree.parse(path).iterfind(f".//{within}//DataItem"):
            if item.get("Format") in ("HDF", "Binary"):
                names.append((item.text or "").partition(":")[0].strip())
    return {path.parent / name for name in names}


def _are_being_written(files: set[Path]) -> bool:
    """By one of this user's processes, on this machine."""
    names = {os.path.realpath(file) for file in files}
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.stat(f"/proc/{process}").st_uid != os.getuid():
                continue
            for descriptor in os.listdir(f"/proc/{process}/fd"):
                link = f"/proc/{process}/fd/{descriptor}"
                with contextlib.suppress(OSError):
                    if os.readlink(link) in names and os.lstat(link).st_mode & stat.S_IWUSR:
                        return True
    return False


class Series:
    """The files that match one pattern, in the order of the numbers in their names.

    `ids` is for vtk_files.Vtk. Files that were last changed before `since` are the solver's inputs.
    """

    def __init__(self, pattern: str, *, delete: bool, ids: str, since: float) -> None:
        self.pattern = pattern
        self.exhausted = False
        self._delete, self._ids, self._since = delete, ids, since
        self._done: list[Path] = []
        self._stamps: dict[Path, tuple[int, int] | None] = {}  # None once deleted
        self._frames = 0  # those read so far, of a SELAFIN file that is growing

    def unread(self) -> list[Path]:
        paths = map(Path, glob.glob(self.pattern))
        return sorted((path for path in paths if path not in self._stamps), key=_order)

    def whole_outputs(self, solver_has_ended: bool) -> Iterator[Output]:
        """Those that have become whole. Each is closed, and perhaps deleted, before the next."""
        # A listing may miss a file that is made meanwhile, but not one that was made before it.
        newest = [_order(path) for path in self.unread()[-1:]]
        paths = [path for path in self.unread() if [_order(path)] <= newest]
        named = [*self._done[-1:], *paths]
        for one, other in zip(named, named[1:]):
            if _order(one)[::2] != _order(other)[::2]:
                raise BadInput(
                    f"the names {one} and {other} differ in more than their numbers, so their "
                    f"order is not known.\n  Narrow the pattern {self.pattern}, as with [0-9]*."
                )
        if paths and self._done and _order(paths[0]) < _order(self._done[-1]):
            raise BadInput(
                f"{paths[0]} appeared after {self._done[-1]} had been sent.\n  The numbers in the "
                f"names that match {self.pattern} must rise in the order in which they are written."
            )
        for path, following in zip(paths, [*paths[1:], None]):
            if not (following or solver_has_ended):
                yield from self._new_frames(path)
            files = self._files_if_whole(path, following, solver_has_ended)
            if not files:
                return
            self._stamps |= {file: _stamp(file) for file in files if file not in self._stamps}
            with contextlib.closing(self._open(path)) as output:
                yield output
            self._done.append(path)
            self._frames = 0
            if self._delete:
                self._remove(files - self._named_in(following, "Grid"))
        self.exhausted = solver_has_ended

    def check_unchanged(self, files: set[Path] | None = None) -> None:
        """By default, all that have been read."""
        for file in self._stamps if files is None else files:
            with contextlib.suppress(FileNotFoundError):
                if _stamp(file) != self._stamps[file]:
                    raise BadInput(
                        f"the solver wrote to {file} again after it had begun the next file, so "
                        "what was sent may be wrong.\n  If it must, feed its files once it has "
                        "ended: sh -c 'SOLVER && quorra feed --field ...'"
                    )

    def _named_in(self, path: Path | None, within: str) -> set[Path]:
        """Those of its other files that the solver has written."""
        files = _files_named_in(path, within) if path else set()
        return {file for file in files if not file.exists() or file.stat().st_mtime >= self._since}

    def _files_if_whole(self, path: Path, following: Path | None, ended: bool) -> set[Path]:
        if not (following or ended):
            return set()
        try:
            files = {path} | self._named_in(path, "Attribute")
            later = self._named_in(following, "Attribute")
        except ElementTree.ParseError as error:
            if ended:
                raise BadInput(f"{path} or the file after it is not whole: {error}.") from None
            return set()
        # Each rank writes its own piece, and goes on at its own pace.
        all_went_on = not files & later and all(file.exists() for file in files | later)
        return files if (ended or all_went_on) and not _are_being_written(files) else set()

    def _new_frames(self, path: Path) -> Iterator[Output]:
        try:
            if not is_selafin(path):
                return
            output = Selafin(path, self._frames, growing=True)
        except (EOFError, FileNotFoundError):
            return
        yield output
        self._frames = output.end

    def _open(self, path: Path) -> Output:
        suffix = path.suffix.lower()
        if suffix in vtk_files.SUFFIXES:
            return vtk_files.Vtk(path, self._ids)
        if suffix in xdmf.SUFFIXES:
            return xdmf.Xdmf(path)
        if suffix in (".nc", ".nc4", ".cdf"):
            return Netcdf(path)
        if suffix in (".h5", ".hdf", ".hdf5"):
            return Hdf5(path)
        if is_selafin(path):
            return Selafin(path, self._frames)
        raise BadInput(f"{path} is not VTK, XDMF, NetCDF or HDF5 by its name, nor is it SELAFIN.")

    def _remove(self, files: set[Path]) -> None:
        self.check_unchanged(files)
        for file in files:
            file.unlink()
            self._stamps[file] = None
