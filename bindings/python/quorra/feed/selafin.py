"""TELEMAC's format: Fortran records, with a header and then a frame for each step.

TELEMAC only appends to it, so its frames can be read while the solver has it open. Another writer
may not, so they are read again at the end.
"""

from __future__ import annotations

import functools
import hashlib
import os
from pathlib import Path
from typing import Any, Iterator

import numpy as np

from quorra.errors import BadInput
from quorra.feed import clock
from quorra.feed.meshes import Block, Mesh, Sought, mesh_of
from quorra.feed.output import Output, Step, Wanted, When

_BYTE_ORDERS = {(80).to_bytes(4, "big"): ">", (80).to_bytes(4, "little"): "<"}  # the title's length
_ELEVATIONS = "ELEVATION Z", "COTE Z", "ELEVATION", "Z"  # of each node of TELEMAC-3D
_MARKERS = 8  # a record's length comes before it, and after


def is_selafin(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) in _BYTE_ORDERS


class Progress:
    """What has been read of a file while it grew."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.frames = 0
        self.digests: dict[tuple[int, int], bytes] = {}  # of records, by their offsets and lengths

    def is_unchanged(self) -> bool:
        with self.path.open("rb") as file:
            return all(
                _digest(os.pread(file.fileno(), length, offset)) == digest
                for (offset, length), digest in self.digests.items()
            )


def _digest(contents: bytes) -> bytes:
    return hashlib.blake2b(contents, digest_size=16).digest()


class Selafin(Output):
    """The frames that follow `progress`, up to `end`. If it is `growing`, the newest is left out.

    Raises EOFError if the header is not whole.
    """

    def __init__(self, progress: Progress, growing: bool = False) -> None:
        super().__init__(progress.path)
        self._digests = progress.digests if growing else None
        with self.path.open("rb") as self._file:
            self._order = _BYTE_ORDERS[self._file.read(4)]
            self._read_header()
            self._start = self._file.tell()
            size = os.fstat(self._file.fileno()).st_size - self._start
        self._array_bytes = self._nodes * self._real.itemsize + _MARKERS
        self._time_bytes = self._real.itemsize + _MARKERS
        self._frame_bytes = self._time_bytes + len(self._names) * self._array_bytes
        self._first = progress.frames
        self.end = max(size - growing, 0) // self._frame_bytes
        if self.end < self._first or (size % self._frame_bytes and not growing):
            raise BadInput(f"{self.path} has been cut short, in or before step {self.end}.")

    def _read_header(self) -> None:
        self._file.seek(0)
        self._record()  # the title
        variables = self._integers()[:2].sum()  # the second are TELEMAC's clandestine ones
        names = [self._noted_record() for _ in range(variables)]
        self._names = [name[:16].decode("latin-1").strip(" \0") for name in names]
        self._units = [name[16:].decode("latin-1").strip(" \0") for name in names]
        parameters = self._integers()
        self._planes = parameters[6]
        self._origin = parameters[2:4]
        self._time_units = "s"
        if parameters[9] == 1:
            self._time_units += " since {}-{}-{} {}:{}:{}".format(*self._integers(), *[0] * 6)
        self._nodes, self._corners_each = map(int, self._integers()[1:3])
        self._elements = self._file.tell()
        self._record(skip=True)
        self._record(skip=True)  # the boundary
        self._coordinates = self._file.tell()
        self._record(skip=True)
        bytes_each = (self._file.tell() - self._coordinates - _MARKERS) // self._nodes
        self._real = np.dtype(f"{self._order}f{bytes_each}")
        self._record(skip=True)

    def _record(self, skip: bool = False) -> bytes:
        marker = self._file.read(4)
        length = int.from_bytes(marker, "big" if self._order == ">" else "little")
        contents = self._file.read(0 if skip else length)
        self._file.seek(length * skip, os.SEEK_CUR)
        if len(marker) < 4 or length == 0 or self._file.read(4) != marker:
            raise EOFError("a record is not whole")
        return contents

    def _noted_record(self) -> bytes:
        offset = self._file.tell() + _MARKERS // 2
        contents = self._record()
        if self._digests is not None:
            self._digests.setdefault((offset, len(contents)), _digest(contents))
        return contents

    def _integers(self) -> Any:
        return np.frombuffer(self._record(), f"{self._order}i4")

    def _reals_at(self, offset: int) -> Any:
        with self.path.open("rb") as self._file:
            self._file.seek(offset)
            return np.frombuffer(self._noted_record(), self._real).astype(f"f{self._real.itemsize}")

    def _centres(self) -> Any:
        axes = [self._reals_at(self._coordinates + axis * self._array_bytes) for axis in (0, 1)]
        return np.stack(axes, axis=1).astype(float) + self._origin

    def _corners(self) -> Any:
        with self.path.open("rb") as self._file:
            self._file.seek(self._elements)
            return self._integers()

    def meshes(self, sought: Sought) -> Iterator[Mesh]:
        points = self._centres()
        is_solid = self._corners_each == 6 or (self._corners_each == 4 and self._planes > 1)
        if is_solid:
            heights = (at for at, name in enumerate(self._names) if name in _ELEVATIONS)
            if (at := next(heights, None)) is None or not self.end:
                raise BadInput("its cells are solids, and it has no step with ELEVATION Z")
            offset = self._start + self._time_bytes + at * self._array_bytes
            points = np.c_[points, self._reals_at(offset)]
        yield mesh_of(points, Block(self._corners().reshape(-1, self._corners_each) - 1, is_solid))

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        if wanted.name not in self._names:
            raise self.lacks(wanted, self._names)
        if wanted.vector or wanted.cells != self._nodes:
            raise self.misfit(wanted, (self._nodes,))
        within = self._time_bytes + self._names.index(wanted.name) * self._array_bytes
        centres, units = functools.cache(self._centres), self._units[self._names.index(wanted.name)]
        for frame in range(self._first, self.end):
            start = self._start + frame * self._frame_bytes
            time = self._reals_at(start)[0]
            when = When(float(time), self._time_units, round_off=clock.round_off(time, time.dtype))
            yield Step(self._reals_at(start + within), centres, when, self._corners, units=units)
