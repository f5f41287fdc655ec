"""Arrays of which xarray reads only what is selected, past the mistakes of its version 2023.1."""

from __future__ import annotations

import copy
from typing import Any, Callable

import numpy as np
from numpy.typing import NDArray
from xarray import Dataset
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
    """`read` gets distinct ascending indices for each axis, none of them empty."""

    def __init__(self, shape: tuple[int, ...], dtype: Any, read: Callable[..., Any]) -> None:
        self.shape = shape
        self.dtype = np.dtype(dtype)
        self._read = read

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
        values = self._read(*distinct)
        for axis, (asked, read) in enumerate(zip(flat, distinct)):
            if asked is not read:
                values = values.take(np.searchsorted(read, asked), axis)
        return np.asarray(values).reshape(shape)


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


def checked(dataset: Dataset, check: Callable[[str], None]) -> Dataset:
    """Makes a newly opened dataset call `check` with a variable's name, after each read of it."""
    for name, variable in dataset.variables.items():
        if name not in dataset.dims:
            variable.data = _checked_memory(str(name), check)(variable._data.array)
    return dataset


def _checked_memory(name: str, check: Callable[[str], None]) -> type:
    """In place of xarray's memory of what it has read, which gives that out for ever.

    Each variable has a class, since xarray hands nothing else on to its parts and copies.
    """

    class CheckedMemory(indexing.CopyOnWriteArray):  # copy() would strip a MemoryCachedArray
        def get_duck_array(self) -> NDArray[Any]:
            values = np.asarray(self.array)
            check(name)
            self.array: Any = indexing.NumpyIndexingAdapter(values)
            return values

        def __array__(self, dtype: Any = None) -> NDArray[Any]:
            return np.asarray(self.get_duck_array(), dtype)

        def transpose(self, order: Any) -> CheckedMemory:
            return CheckedMemory(self.array.transpose(order))

        def __deepcopy__(self, memo: Any) -> CheckedMemory:
            return CheckedMemory(copy.deepcopy(self.array, memo))

        def __reduce__(self) -> Any:
            return indexing.MemoryCachedArray, (self.array,)

    return CheckedMemory
