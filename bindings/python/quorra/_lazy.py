"""Arrays of which xarray reads only what is selected, past the mistakes of its version 2023.1."""

from __future__ import annotations

from typing import Any, Callable

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

Indices = NDArray[np.int64]


def _indices(key: Any, size: int) -> Indices:
    if isinstance(key, slice):
        return np.arange(*key.indices(size))
    if np.any((key < -size) | (key >= size)):
        raise IndexError(f"index {key} is out of bounds for a dimension of size {size}")
    return np.asarray(key % size)


class LazyArray(BackendArray):
    """`read` gets distinct ascending indices for each axis, none of them empty.

    `check` raises if what has been read is out of date. It must precede every answer, so this
    remembers an array that was read whole, and xarray must not: open it with cache=False.
    """

    def __init__(
        self,
        shape: tuple[int, ...],
        dtype: Any,
        read: Callable[..., Any],
        check: Callable[[], None],
    ) -> None:
        self.shape = shape
        self.dtype = np.dtype(dtype)
        self._read = read
        self._check = check
        self._whole: NDArray[Any] | None = None

    def __deepcopy__(self, memo: Any) -> LazyArray:
        return self  # it never changes

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, indexing.VectorizedIndexer):
            return self._outer(key.tuple)  # xarray 2023.1's adapter gets reversed slices wrong
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._outer)

    def _outer(self, key: tuple[Any, ...]) -> NDArray[Any]:
        wanted = [_indices(one, size) for one, size in zip(key, self.shape)]
        shape = tuple(one.size for one in wanted if one.ndim > 0)
        if 0 in shape:
            return np.empty(shape, self.dtype)
        flat = [one.ravel() for one in wanted]
        distinct = [one if np.all(one[1:] > one[:-1]) else np.unique(one) for one in flat]
        values = self._checked(distinct)
        for axis, (asked, read) in enumerate(zip(flat, distinct)):
            if asked is not read:
                values = values.take(np.searchsorted(read, asked), axis)
        return values.reshape(shape)

    def _checked(self, indices: list[Indices]) -> NDArray[Any]:
        is_whole = tuple(one.size for one in indices) == self.shape
        if self._whole is None:
            values = np.asarray(self._read(*indices))
        else:
            values = self._whole if is_whole else self._whole[np.ix_(*indices)]
        self._check()
        if is_whole:
            self._whole = values
        return values


class Selection(indexing.LazilyIndexedArray):
    def transpose(self, order: Any) -> Any:
        return _Scattered(self.array, self.key).transpose(order)

    def __getitem__(self, indexer: Any) -> Any:
        if isinstance(indexer, indexing.VectorizedIndexer):
            return _Scattered(self.array, self.key)[indexer]
        return super().__getitem__(indexer)


class _Scattered(indexing.LazilyVectorizedIndexedArray):
    def __getitem__(self, indexer: Any) -> Any:
        # xarray would look for a single value's place in keys that it has not broadcast.
        if all(isinstance(one, int) for one in indexer.tuple):
            keys = np.broadcast_arrays(*self.key.tuple)
            place = indexing.BasicIndexer(tuple(key[indexer.tuple] for key in keys))
            return Selection(self.array, place)
        return super().__getitem__(indexer)
