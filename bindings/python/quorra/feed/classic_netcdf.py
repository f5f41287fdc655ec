"""The netCDF library reads zeros beyond the end of a classic file, so we check its length."""

from __future__ import annotations

import math
import os
from pathlib import Path
from typing import BinaryIO, Iterator

from quorra.errors import BadInput

_TYPE_BYTES = {1: 1, 2: 1, 3: 2, 4: 4, 5: 4, 6: 8, 7: 1, 8: 2, 9: 4, 10: 8, 11: 8}
_MOST_PADDING = 1 << 16  # a file that was made in memory is written in whole pages


def _padded(size: int) -> int:
    return size + -size % 4


class _Header:
    """Reads on from the magic number, as the NetCDF Classic Format Specification lays it out."""

    def __init__(self, file: BinaryIO, version: int) -> None:
        self._file = file
        self._count_bytes = 8 if version == 5 else 4
        self._offset_bytes = 4 if version == 1 else 8

    def extent(self) -> tuple[int, int]:
        """Where the last value ends, and the size of a record."""
        records = self._count()
        is_streamed = records == 256**self._count_bytes - 1  # its length says how many there are
        lengths = [self._count() for _ in self._named_items()]
        self._skip_attributes()
        ends, in_records = [0], []
        for _ in self._named_items():
            shape = [lengths[self._count()] for _ in range(self._count())]
            self._skip_attributes()
            size = _TYPE_BYTES[self._number(4)] * math.prod(filter(None, shape))
            self._count()  # its padded size, unless that is too large
            end = self._number(self._offset_bytes) + size
            in_records.append((end, size)) if shape[:1] == [0] else ends.append(end)
        sizes = [size for _, size in in_records]
        record = sum(sizes if len(sizes) == 1 else map(_padded, sizes))
        if is_streamed or not records:
            return max(ends), 0
        return max(ends + [end + (records - 1) * record for end, _ in in_records]), record

    def _number(self, size: int) -> int:
        if len(contents := self._file.read(size)) < size:
            raise EOFError("its header is not whole")
        return int.from_bytes(contents, "big")

    def _count(self) -> int:
        return self._number(self._count_bytes)

    def _named_items(self) -> Iterator[None]:
        self._number(4)  # which kind of list it is
        for _ in range(self._count()):
            self._file.seek(_padded(self._count()), os.SEEK_CUR)
            yield

    def _skip_attributes(self) -> None:
        for _ in self._named_items():
            self._file.seek(_padded(_TYPE_BYTES[self._number(4)] * self._count()), os.SEEK_CUR)


def check_length(path: Path) -> None:
    """Of a file that netCDF has opened. One in HDF5's format passes, since HDF5 checks its own."""
    with path.open("rb") as file:
        if (magic := file.read(4))[:3] != b"CDF":
            return
        end, record = _Header(file, magic[3]).extent()
        size = file.seek(0, os.SEEK_END)
    if size < end:
        raise BadInput(f"{path} has been cut short, to {size} of {end} bytes. Was its disk full?")
    if record and size >= _padded(end) + max(record, _MOST_PADDING):
        raise BadInput(f"{path} has more steps than its header says. Did the solver close it?")
