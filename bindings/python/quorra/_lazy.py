"""Arrays of which xarray reads only what is selected, past the mistakes of its version 2023.1."""

from __future__ import annotations

import copy
from typing import Any, Callable, Iterable, Iterator

import numpy as np
from numpy.typing import NDArray
from pandas import Index, RangeIndex
from xarray import Dataset
from xarray.backends import BackendArray
from xarray.core import indexing
from xarray.core.indexes import PandasIndex

Indices = NDArray[np.int64]
WORTHWHILE_GAP = 4096  # cells that cost as much as one more read


def _indices(key: Any, size: int) -> Indices:
    if isinstance(key, slice):
        return np.arange(*key.indices(size))
    if np.any((key < -size) | (key >= size)):
        raise IndexError(f"index {key} is out of bounds for a dimension of size {size}")
    return np.asarray(key % size)


def among(cover: range, wanted: Indices) -> Any:
    return slice(None) if len(cover) == wanted.size else (wanted - cover.start) // cover.step


def covers(
    cells: Indices, most: int, strided: bool = True, gap: int = WORTHWHILE_GAP
) -> Iterator[tuple[slice, range]]:
    """Cuts `cells` into pieces, each with a range of at most `most` cells that includes it."""
    gaps = np.diff(cells)
    stride = strided and int(np.gcd.reduce(gaps)) or 1
    breaks = np.flatnonzero(gaps > gap * stride) + 1
    for first, end in zip([0, *breaks], [*breaks, cells.size]):
        while first < end:
            stop = min(end, int(np.searchsorted(cells, cells[first] + most * stride)))
            yield slice(first, stop), range(cells[first], cells[stop - 1] + 1, stride)
            first = stop


class _Ids(RangeIndex):  # type: ignore[misc]
    """pandas would write the whole range out, to pick a list from it or to compare it with one."""

    def equals(self, other: Any) -> bool:
        return isinstance(other, Index) and len(other) == len(self) and bool(super().equals(other))

    def __getitem__(self, key: Any) -> Any:
        places = np.asarray(key if isinstance(key, (list, np.ndarray)) else None)
        if places.dtype == np.int64 and places.ndim == 1:
            return Index(self.start + self.step * _indices(places, len(self)), name=self.name)
        return super().__getitem__(key)


def with_cell_ids(maps: Dataset, axes: Iterable[tuple[str, int, Any]]) -> Dataset:
    """Adds axes, given each one's name, size and attributes. Only chosen ids take any memory.

    Given the same range as a coordinate, xarray would write it out: 3.2 GB for 400 million cells.
    """
    variables, indexes = dict(maps.variables), dict(maps.xindexes)
    for name, size, attributes in axes:
        indexes[name] = PandasIndex(_Ids(size), name)
        variables |= indexes[name].create_variables()
        variables[name].attrs = attributes
    return maps._replace_with_new_dims(variables, {*maps.coords, *indexes}, indexes=indexes)


def _composed(old: Any, new: Any, size: int) -> Any:
    """The key that does what `old` and then `new` do. xarray would list all that a slice takes."""
    if not isinstance(old, slice):
        return old[new]
    taken = range(*old.indices(size))
    if not isinstance(new, slice):
        return taken.start + taken.step * _indices(new, len(taken))[()]
    left = taken[new]
    return slice(left.start, left.stop if left.stop >= 0 else None, left.step) if left else slice(0)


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
    def _updated_key(self, new_key: Any) -> Any:
        new = iter(indexing.expanded_indexer(new_key.tuple, self.ndim))
        key = tuple(
            old if isinstance(old, int) else _composed(old, next(new), size)
            for old, size in zip(self.key.tuple, self.array.shape)
        )
        has_lists = any(isinstance(one, np.ndarray) for one in key)
        return indexing.OuterIndexer(key) if has_lists else indexing.BasicIndexer(key)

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
