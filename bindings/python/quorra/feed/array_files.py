"""NetCDF and HDF5. An array holds one step, or has time as its first axis."""

from __future__ import annotations

from pathlib import Path
from typing import Any, Iterator

import numpy as np

from quorra.feed.output import Output, Step, Wanted

_AXES = {"x": 0, "lon": 0, "longitude": 0, "y": 1, "lat": 1, "latitude": 1, "z": 2}


def _rows(values: Any, wanted: Wanted) -> Any:
    return values.reshape((wanted.cells, -1) if wanted.vector else wanted.cells)


class Hdf5(Output):
    def __init__(self, path: Path) -> None:
        import h5py

        super().__init__(path)
        self._file = h5py.File(path, "r")

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        array = self._file.get(wanted.name)
        if not hasattr(array, "shape"):
            names: list[str] = []
            self._file.visit(names.append)
            raise self.lacks(wanted, (one for one in names if hasattr(self._file[one], "shape")))
        for values in array if self.has_time_axis(wanted, array.shape) else [array[()]]:
            yield Step(_rows(values, wanted))

    def close(self) -> None:
        self._file.close()


class Netcdf(Output):
    """Fill values are masked. A grid whose axes are named is turned so that x varies fastest, and
    each axis ascends, as Quorra numbers a grid's cells."""

    def __init__(self, path: Path) -> None:
        import netCDF4

        super().__init__(path)
        self._file = netCDF4.Dataset(path)
        self._file.set_always_mask(False)

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        try:
            array = self._file[wanted.name]
        except (IndexError, KeyError):
            raise self.lacks(wanted, self._file.variables) from None
        timed = self.has_time_axis(wanted, array.shape)
        grid = self._grid(array.dimensions[timed : -1 if wanted.vector else None])

        def centres() -> Any:
            if not grid:
                return None
            places = np.meshgrid(*(np.sort(one) for _, one in grid), indexing="ij")
            return np.stack([one.ravel() for one in reversed(places)], axis=1)

        for index in range(len(array)) if timed else [...]:
            values = array[index]
            for dimension, coordinates in grid:
                values = values.take(np.argsort(coordinates), dimension)
            order = [dimension for dimension, _ in grid]
            values = values.transpose(*order, *range(len(grid), values.ndim))
            yield Step(_rows(values, wanted), centres)

    def _grid(self, dimensions: tuple[str, ...]) -> list[tuple[int, Any]]:
        """The place among `dimensions`, and the coordinates, of z, y and x; or nothing."""
        found = {}
        for place, name in enumerate(dimensions):
            if (axis := self._file.variables.get(name)) is not None and axis.ndim == 1:
                found[_AXES.get(getattr(axis, "axis", name).lower())] = (place, axis[:])
        if found.keys() != set(range(len(dimensions))):
            return []
        return [found[axis] for axis in reversed(range(len(dimensions)))]

    def close(self) -> None:
        self._file.close()
