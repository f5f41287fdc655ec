"""NetCDF and HDF5. An array holds one step, or has time as one of its axes."""

from __future__ import annotations

import contextlib
import functools
import math
from pathlib import Path, PurePosixPath
from typing import Any, Iterator

import numpy as np

from quorra.errors import BadInput
from quorra.feed import classic_netcdf
from quorra.feed.beside import Candidate, auxiliaries_among, time_among
from quorra.feed.decoding import Variable
from quorra.feed.grid import Dimension, Grid, role_of
from quorra.feed.output import Output, Step, Wanted, from_here

HDF5_SUFFIXES = (".h5", ".hdf", ".hdf5")
NETCDF_SUFFIXES = (".nc", ".nc4", ".cdf")


def _is_bare_dimension(variable: Variable) -> bool:
    """NetCDF-4 stores one as an HDF5 array of zeros."""
    return variable.text("NAME").startswith("This is a netCDF dimension but not")


class _ArrayFile(Output):
    """One file may be both, so both are read by the same rules."""

    _file: Any

    def _find(self, name: str, beside: Variable | None = None) -> Variable | None:
        """From the root; or else in the group of `beside`, or in the nearest above it."""
        raise NotImplementedError

    def _names(self) -> list[str]:
        raise NotImplementedError

    def _near(self, array: Variable) -> Iterator[Variable]:
        """The variables in its group, and then in each above that."""
        raise NotImplementedError

    def _dimensions(self, array: Variable) -> list[Dimension]:
        raise NotImplementedError

    def close(self) -> None:
        self._file.close()

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        if not (array := self._find(wanted.name)):
            raise self.lacks(wanted, self._names())
        self._check_ids(array)
        dimensions = self._dimensions(array)
        axis = self._time_axis(wanted, dimensions)
        time = Dimension("", 1) if axis is None else dimensions.pop(axis)
        places = [one for one in dimensions[: -1 if wanted.vector else None] if one.size > 1]
        near = self._coordinates_near(array)
        if time.coordinates is None:
            time = time_among(near, time)
        grid = Grid(places, auxiliaries_among(near, places), wanted)
        if grid.doubt and not wanted.any_mesh:
            raise BadInput(
                f"the order of the cells of '{wanted.name}' in {self.path} is in doubt: "
                f'{grid.doubt}.\n  Give its axes coordinates, with the attribute axis = "X", "Y" '
                'or "Z". If it is in the order of the cells\' ids as it is, add --any-mesh.'
            )
        centres, ways = functools.cache(grid.centres), grid.directions()
        for step in range(time.size):
            index = ... if axis is None else (*[slice(None)] * axis, step)
            when = None if time.coordinates is None else time.coordinates[step]
            values = grid.turn(array.read(index, wanted.fill_value))
            yield Step(values, centres, when, time.units, calendar=time.calendar, directions=ways)

    def _time_axis(self, wanted: Wanted, dimensions: list[Dimension]) -> int | None:
        """The one that is called so; or else the first, if the others hold a step."""

        def holds_step(without: int | None) -> bool:
            sizes = [one.size for axis, one in enumerate(dimensions) if axis != without]
            places = sizes[:-1] if wanted.vector else sizes
            return len(sizes) >= wanted.vector and math.prod(places) == wanted.cells

        named = [axis for axis, one in enumerate(dimensions) if one.role == "time"]
        choices: list[int | None] = [0, None] if dimensions and not dimensions[0].role else [None]
        if named:
            choices = [max(named, key=lambda axis: dimensions[axis].size)]
        for axis in choices:
            if holds_step(axis):
                return axis
        raise self.misfit(wanted, tuple(one.size for one in dimensions))

    def _coordinates_near(self, array: Variable) -> list[Candidate]:
        """Those that it names, or that its mesh does by the UGRID convention; and then the rest."""
        roles = [(name, "") for name in array.text("coordinates").split()]
        if array.text("mesh") and (mesh := self._find(array.text("mesh"), array)):
            roles += zip(mesh.text(f"{array.text('location')}_coordinates").split(), "xy")
        found = [(one, role) for name, role in roles if (one := self._find(name, array))]
        found += [(one, "") for one in self._near(array) if one.name != array.name]
        return [
            Candidate(one, role, [axis.name for axis in self._dimensions(one) if axis.size > 1])
            for one, usual in found
            if (role := role_of(one.name, one) or usual) in ("x", "y", "z", "time")
            and one.size
            and not _is_bare_dimension(one)
            and np.dtype(one.stored.dtype).kind in "iuf"
        ]

    def _check_ids(self, array: Variable) -> None:
        if self.ids and (found := self._find(self.ids, array)):
            if not np.array_equal(ids := found.read().ravel(), np.arange(len(ids))):
                raise BadInput(
                    f"the ids '{self.ids}' in {self.path} are not in order, and --ids sorts only "
                    "VTK and XDMF.\n  Write its arrays in the order of their ids."
                )


class Hdf5(_ArrayFile):
    def __init__(self, path: Path, ids: str) -> None:
        import h5py

        super().__init__(path, ids)
        self._file = h5py.File(from_here(path), "r")

    def _find(self, name: str, beside: Variable | None = None) -> Variable | None:
        group = beside.stored.parent if beside else self._file
        while not hasattr(group.get(name), "shape"):
            if group.name == "/":
                return None
            group = group.parent
        return Variable.of_hdf5(group[name])

    def _names(self) -> list[str]:
        names: list[str] = []
        self._file.visit(names.append)
        return [name for name in names if hasattr(self._file[name], "shape")]

    def _dimensions(self, array: Variable) -> list[Dimension]:
        dimensions = []
        for size, axis in zip(array.stored.shape or (), array.stored.dims):
            scale = Variable.of_hdf5(axis[0]) if len(axis) else None
            if array.stored.ndim == 1 and not scale and "_Netcdf4Dimid" in array.stored.attrs:
                scale = array  # NetCDF does not attach a coordinate to itself
            name = scale.name if scale else axis.label
            if scale and _is_bare_dimension(scale):
                scale = None
            dimensions.append(Dimension.of(name, size, scale))
        return dimensions

    def _near(self, array: Variable) -> Iterator[Variable]:
        for name in map(str, PurePosixPath(array.stored.name).parents):
            group = self._file[name]
            for member in group:
                with contextlib.suppress(KeyError, OSError, TypeError):  # such as a broken link
                    if hasattr(dataset := group[member], "shape"):
                        yield Variable.of_hdf5(dataset)._replace(name=member)


class Netcdf(_ArrayFile):
    def __init__(self, path: Path, ids: str) -> None:
        import netCDF4

        super().__init__(path, ids)
        self._file = netCDF4.Dataset(from_here(path))
        classic_netcdf.check_length(path)

    def _find(self, name: str, beside: Variable | None = None) -> Variable | None:
        group = beside.stored.group() if beside and "/" not in name else self._file
        while group is not None:
            try:
                found = group[name]
                return Variable.of_netcdf(found) if hasattr(found, "dtype") else None
            except (IndexError, KeyError):
                group = group.parent
        return None

    def _names(self) -> list[str]:
        return list(self._file.variables)

    def _near(self, array: Variable) -> Iterator[Variable]:
        group = array.stored.group()
        while group is not None:
            yield from map(Variable.of_netcdf, group.variables.values())
            group = group.parent

    def _dimensions(self, array: Variable) -> list[Dimension]:
        named = zip(array.stored.dimensions, array.stored.shape)
        return [Dimension.of(name, size, self._find(name, array)) for name, size in named]
