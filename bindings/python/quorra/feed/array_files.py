"""NetCDF and HDF5. An array holds one step, or has time as one of its axes."""

from __future__ import annotations

import contextlib
import functools
import itertools
import math
from pathlib import Path, PurePosixPath
from typing import Any, Iterator

import numpy as np

from quorra.errors import BadInput
from quorra.feed import array_meshes, classic_netcdf, names, quantities
from quorra.feed.beside import Places, cells_before_ghosts
from quorra.feed.decoding import Surroundings, Variable, group_attributes_of_hdf5, is_fill
from quorra.feed.grid import Coordinate, Dimension, Grid, are_indices
from quorra.feed.hdf5_sources import is_hdf5
from quorra.feed.hdf5_storage import steps_written
from quorra.feed.meshes import Mesh, Sought, mesh_of_grid
from quorra.feed.output import Output, Step, Wanted, When, from_here, no_cells_in
from quorra.feed.timeline import times_of

HDF5_SUFFIXES = (".h5", ".hdf", ".hdf5")
NETCDF_SUFFIXES = (".nc", ".nc4", ".cdf")
_VALUES_AT_ONCE = 1 << 17


def _is_bare_dimension(variable: Variable) -> bool:
    """NetCDF-4 stores one as an HDF5 array of zeros."""
    return variable.text("NAME").startswith("This is a netCDF dimension but not")


def _may_matter(path: str) -> bool:
    """Of a variable in another group than an array's, which is not opened otherwise."""
    *_, group, name = path.split("/")
    return names.may_place(name) or names.is_time(name) or is_fill(name) or "coord" in group.lower()


def _first_centres(grid: Grid, cells: int) -> Any:
    return None if (centres := grid.centres()) is None else centres[:cells]


def _landmarks(places: Places, marks: list[Coordinate], grid: Grid, cells: int) -> dict[str, Any]:
    """Those that are not among the grid's centres."""
    if all(one.is_own and are_indices(one.values.ravel()) for one in marks):
        return places.origin()
    columns: dict[str, list[Any]] = {}  # a table's x and y have one name
    for one in (it for it in marks if not grid.is_centre(it)):
        columns.setdefault(f"'{one.name}'", []).append(grid.column(one)[:cells])
    return {name: np.hstack(some) for name, some in columns.items()}


def _as_far_as_it_reaches(wanted: Wanted, dimensions: list[Dimension], ids: Any) -> Wanted:
    """What to look for in a file that has only a footprint: some `ids`, or a window of the grid."""
    if ids is not None:
        return wanted._replace(cells=ids.size, grid=(), in_degrees=None, misfit=lambda centres: "")
    sizes = {one.role: one.size for one in dimensions}
    window = tuple(sizes.get(role, 0) for role in "xyz"[: len(wanted.grid)])
    if wanted.may_be_partial and window and 0 < math.prod(window) < wanted.cells:
        return wanted._replace(cells=math.prod(window), grid=window, misfit=lambda centres: "")
    return wanted


def _centres_of_a_thin_window(dimensions: list[Dimension], wanted: Wanted) -> Any:
    """A function that gives them, if it is one cell wide. A Grid has no axis of that size."""
    own = {one.role: one.variable for one in dimensions}
    axes = [own.get(role) for role in "zyx"[3 - len(wanted.grid) :]]
    if 1 not in wanted.grid or not all(axes):
        return None
    lines = np.meshgrid(*(np.sort(one.numbers().ravel()) for one in axes if one), indexing="ij")
    centres = np.stack([one.ravel() for one in lines[::-1]], axis=-1)
    return lambda: centres


def _stored_steps(array: Variable, axis: int | None, fill_value: float | None) -> Iterator[Any]:
    """Small ones are read together, since a read and its decoding have a large fixed cost."""
    if axis is None:
        yield array.read(..., fill_value)
        return
    steps = array.stored.shape[axis]
    at_once = max(1, _VALUES_AT_ONCE * steps // max(array.size, 1))
    for first in range(0, steps, at_once):
        block = array.read((*[slice(None)] * axis, slice(first, first + at_once)), fill_value)
        for step in range(block.shape[axis]):
            values = block[(*[slice(None)] * axis, step, ...)]
            yield values if np.ma.is_masked(values) else np.ma.getdata(values)


def reader_by_content(path: Path) -> type[Hdf5 | Netcdf] | None:
    with path.open("rb") as file:
        return Netcdf if file.read(3) == b"CDF" else Hdf5 if is_hdf5(path) else None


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

    def _group_attributes(self, array: Variable) -> Iterator[dict[str, Any]]:
        """Of its group, and then of each above that."""
        raise NotImplementedError

    def _scale(self, array: Variable, axis: int) -> Variable | None:
        """That axis's own coordinate."""
        raise NotImplementedError

    def _steps_written(self, array: Variable, axis: int) -> int:
        """As far as the file shows."""
        raise NotImplementedError

    def close(self) -> None:
        self._file.close()

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        if not (array := self._find(wanted.name)):
            raise self.lacks(wanted, self._names())
        ids = self._ids_of_footprint(array, wanted)
        around, dimensions = self._surroundings(array), self._dimensions(array)
        self._check_is_one_run(wanted.name, dimensions)
        whole, wanted = wanted, _as_far_as_it_reaches(wanted, dimensions, ids)
        thin = _centres_of_a_thin_window(dimensions, wanted) if wanted.grid != whole.grid else None
        if not array.fills():  # the file may give one for all its arrays
            array = array._replace(attributes=around.fills() | array.attributes)
        cells = wanted.cells
        if dimensions and dimensions[-1].size > cells:
            if cells_before_ghosts(around, dimensions[-1].size) == cells:
                wanted = wanted._replace(cells=dimensions[-1].size)
        axis = self._time_axis(wanted, dimensions, around)
        time = None if axis is None else dimensions.pop(axis)
        sizes = [one for one in dimensions[: -1 if wanted.vector else None] if one.size > 1]
        units, hints = quantities.units_of(array, around.as_variable())
        rows = quantities.rows_of(array, time.size) if time and time.role != "time" else []
        times = [When()] * len(rows) or times_of(around, time or Dimension("", 1))
        moves, stored = True, _stored_steps(array, axis, wanted.fill_value)
        is_series = axis is not None and array.stored.shape[axis] > 1
        written = self._steps_written(array, axis or 0) if is_series else None
        if written == 0:
            raise self.never_wrote(wanted)
        for step, when in enumerate(itertools.islice(times, written)):
            if moves:
                places = Places(around, sizes, time, step, wanted)
                marks = places.landmarks()
                moves = any(one.moves for one in marks)
                grid = self._grid(sizes, places, wanted)
                centres = thin or functools.cache(functools.partial(_first_centres, grid, cells))
                placed_by = ", ".join(dict.fromkeys(one.name for one in places.found.values()))
                facts: Any = {"directions": grid.directions(), "placed_by": placed_by}
                facts |= {"is_turned": not grid.is_in_order(), "hints": hints}
                facts["rounding"] = array.rounding()
                facts["landmarks"] = functools.partial(_landmarks, places, marks, grid, cells)
                if ids is not None:
                    facts["ids"] = self._turned_ids(ids, sizes, grid)
                blank = Step(np.empty(0), centres, corners=places.corners, **facts)
            values = grid.turn(next(stored))[:cells]
            is_blank = not is_series and array.stored.shape and not np.ma.filled(values, 0).any()
            if is_blank and not self._steps_written(array, 0):
                raise self.never_wrote(wanted)
            row, its_units = rows[step] if rows else ("", units)
            is_classes = quantities.holds_classes(array, values)
            yield blank._replace(
                values=values,
                when=when._replace(is_beside=not time),
                units=its_units or units,
                row=row,
                is_classes=is_classes,
            )

    def step_size(self, name: str) -> int | None:
        if not (array := self._find(name)):
            raise self.lacks(Wanted(name, 0), self._names())
        every = self._dimensions(array)
        self._check_is_one_run(name, every)
        if {"x", "y"} <= {one.role for one in every}:
            more = [it for it in every if it.size > 1 and not (it.role or names.is_stack(it.name))]
            if more and any(one.role == "time" for one in every):
                return None  # they may be layers, components or whole runs
        timed = {one.stored.shape for one in self._near(array) if names.is_time(one.name)}
        if len(every) > 1 and not any(one.role == "time" for one in every):
            if [(one.size,) in timed for one in every] == [True] + [False] * len(every[1:]):
                return math.prod(one.size for one in every[1:])
        others = [one for one in every if one.role != "time" and one.size > 1]
        is_plain = len(others) == 1 or all(one.role for one in others)
        is_timed = any(one.role == "time" for one in every)
        return math.prod(one.size for one in others) if is_plain or is_timed else None

    def _check_is_one_run(self, name: str, dimensions: list[Dimension]) -> None:
        others = [one for one in dimensions if one.size > 1 and one.role != "time"]
        for one in others:
            if names.is_ensemble(one.name, one.variable, is_alone=len(others) == 1):
                raise BadInput(
                    f"'{name}' in {self.path} has the shape {tuple(it.size for it in dimensions)}, "
                    f"with {one.size} runs along its axis '{one.name}'.\n  They would be taken for "
                    "one run. Save each of them in a file of its own."
                )

    def results(self) -> list[str]:
        found = {name: self._find(name) for name in self._names()}
        sizes = {
            name: one.size
            for name, one in found.items()
            if one and one.is_numeric and not _is_bare_dimension(one)
            if names.role_of(one.name, one) not in ("x", "y", "time") and one.axes != (one.name,)
            if not names.is_table(one.name) and name != self.ids
        }
        return [name for name, size in sizes.items() if size == max(sizes.values())]

    def meshes(self, sought: Sought) -> Iterator[Mesh]:
        every = [*filter(None, map(self._find, self._names()))]
        if self.ids:
            raise BadInput("mesh.ids sorts only VTK and XDMF")
        declared: Any = [
            (self._find(name, one), one)
            for one in every
            for place in ("face", "volume")
            if (name := one.text(f"{place}_node_connectivity"))
        ]
        tables: Any = declared or [
            (one, None) for one in every if array_meshes.may_list_corners(one)
        ]
        found: list[Mesh] = []
        for table, topology in (pair for pair in tables if pair[0]):
            found += array_meshes.by_table(self._surroundings(table), topology, sought)
        if not any(one.fits(sought) for one in found):
            for x in filter(array_meshes.may_be_x_of_corners, every):
                found += array_meshes.by_bounds(self._surroundings(x))
        return iter(found) if found else self._rasters(every, sought)

    def _rasters(self, arrays: list[Variable], sought: Sought) -> Iterator[Mesh]:
        """Of each pair of axes that has an x and a y, and the study's size, at the first step."""
        seen = set()
        for array in (one for one in arrays if one.is_numeric):
            dimensions = self._dimensions(array)
            time = next((one for one in dimensions if one.role == "time" and one.size), None)
            sizes = [one for one in dimensions if one.size > 1 and one.role != "time"][-2:]
            axes = " by ".join(one.name or str(one.size) for one in sizes)
            name = array_meshes.name_beside(array, array.text("coordinates") or axes)
            if len(sizes) < 2 or sizes[0].size * sizes[1].size != sought.size or name in seen:
                continue
            around, wanted = self._surroundings(array), Wanted(array.name, sought.size)
            places = Places(around, sizes, time, 0, wanted)
            grid = Grid(sizes, places.found, wanted)
            if {"x", "y"} <= places.found.keys() and not grid.doubt:
                seen.add(name)
                x, centres = places.found["x"], grid.centres().reshape(*grid.shape(), -1)
                units = array_meshes.units_of(around, x.name, x.in_degrees)
                shape, order = (sizes[0].size, sizes[1].size), grid.turn(np.arange(sought.size))
                stated = not sought.at_nodes and array_meshes.by_edges(
                    around, places.found, shape, order
                )
                mesh = stated or mesh_of_grid(centres, sought)
                yield mesh._replace(name=name, units=units)

    def _grid(self, sizes: list[Dimension], places: Places, wanted: Wanted) -> Grid:
        grid = Grid(sizes, places.found, wanted)
        unread = places.unread and f"its mesh could not be read from {places.unread}"
        if (doubt := grid.doubt or unread) and not wanted.any_mesh:
            raise BadInput(
                f"the order of the cells of '{wanted.name}' in {self.path} is in doubt: {doubt}.\n"
                '  Give it coordinates with the attribute axis = "X", "Y" or "Z". If it is in the '
                "order of the cells' ids as it is, add --any-mesh."
            )
        return grid

    def _surroundings(self, array: Variable) -> Surroundings:
        def find(name: str) -> Variable | None:
            found = self._find(name, array) if name else None
            return None if not found or _is_bare_dimension(found) else found

        def far() -> Iterator[Variable]:
            paths = (f"/{one}" for one in self._names() if "/" in one and _may_matter(one))
            return filter(None, map(find, paths))

        attributes: dict[str, Any] = {}
        for more in self._group_attributes(array):
            attributes = more | attributes
        near = (one for one in self._near(array) if not _is_bare_dimension(one))
        return Surroundings(array, near, far, attributes, find)

    def _dimensions(self, array: Variable) -> list[Dimension]:
        dimensions = []
        for axis, (name, size) in enumerate(zip(array.axes, array.stored.shape or ())):
            scale = self._scale(array, axis)
            if scale and (_is_bare_dimension(scale) or scale.size != size):
                scale = None
            if scale and size not in (1, *scale.stored.shape):
                scale = None
            dimensions.append(Dimension(name, size, names.role_of(name, scale), scale))
        return dimensions

    def _time_axis(
        self, wanted: Wanted, dimensions: list[Dimension], around: Surroundings
    ) -> int | None:
        """That which is called so or has the times; or the first, if the others hold a step."""

        def holds_step(without: int | None) -> bool:
            sizes = [one.size for axis, one in enumerate(dimensions) if axis != without]
            places = sizes[:-1] if wanted.vector else sizes
            return len(sizes) >= wanted.vector and math.prod(places) == wanted.cells

        named = [axis for axis, one in enumerate(dimensions) if one.role == "time"]
        may_be_first = dimensions and not (dimensions[0].role or names.is_stack(dimensions[0].name))
        choices: list[int | None] = [0, None] if may_be_first else [None]
        singles = {one.name for one in dimensions if one.size == 1}
        timed = {
            tuple(name for name in one.axes if len(one.axes) == 1 or name not in singles)
            for one in around.near
            if names.is_time(one.name)
            or (one.name == "step" and quantities.is_time(one.units()))  # a forecast's, by cfgrib
        }
        along = [at for at, one in enumerate(dimensions) if one.name and (one.name,) in timed]
        choices[:0] = along
        if named:  # an axis with one time may be a forecast's start, and its steps on another
            choices = [max(named, key=lambda axis: dimensions[axis].size)]
            choices += along * (max(dimensions[axis].size for axis in named) == 1)
        for axis in choices:
            if holds_step(axis):
                return axis
        raise self.misfit(wanted, tuple(one.size for one in dimensions))

    def _turned_ids(self, ids: Any, sizes: list[Dimension], grid: Grid) -> Any:
        if [size for size in ids.shape if size > 1] != [one.size for one in sizes]:
            raise BadInput(f"the ids '{self.ids}' in {self.path} have not the shape of a step.")
        return grid.turn(ids).ravel()

    def _ids_of_footprint(self, array: Variable, wanted: Wanted) -> Any:
        """None if it has no ids, or those of all the cells, in order."""
        if self.ids and (found := self._find(self.ids, array)):
            if wanted.may_be_partial and found.size < wanted.cells:
                if not found.size:
                    raise no_cells_in(self.path)
                return found.read()
            if not np.array_equal(ids := found.read().ravel(), np.arange(len(ids))):
                raise BadInput(
                    f"the ids '{self.ids}' in {self.path} are not in order, and --ids sorts only "
                    "VTK and XDMF.\n  Write its arrays in the order of their ids."
                )
        return None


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
        import h5py

        found: list[str] = []

        def note(path: bytes, info: Any) -> None:
            if info.type == h5py.h5o.TYPE_DATASET:
                found.append(path.decode(errors="surrogateescape"))

        h5py.h5o.visit(self._file.id, note, info=True)
        return found

    def _scale(self, array: Variable, axis: int) -> Variable | None:
        if len(scales := array.stored.dims[axis]):
            return Variable.of_hdf5(scales[0])
        return array if array.axes == (array.name,) else None

    def _steps_written(self, array: Variable, axis: int) -> int:
        return steps_written(array.stored, axis)

    def _group_attributes(self, array: Variable) -> Iterator[dict[str, Any]]:
        return group_attributes_of_hdf5(self._file, array)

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
        bytewise = bytes(from_here(path)).decode("latin-1")  # a name may be in any encoding
        self._file = netCDF4.Dataset(bytewise, encoding="latin-1")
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
        groups, found = [self._file], []
        for group in groups:
            groups += group.groups.values()
            found += [f"{group.path}/{name}".lstrip("/") for name in group.variables]
        return found

    def _groups_of(self, array: Variable) -> Iterator[Any]:
        group = array.stored.group()
        while group is not None:
            yield group
            group = group.parent

    def _near(self, array: Variable) -> Iterator[Variable]:
        for group in self._groups_of(array):
            yield from map(Variable.of_netcdf, group.variables.values())

    def _scale(self, array: Variable, axis: int) -> Variable | None:
        return self._find(array.axes[axis], array)

    def _steps_written(self, array: Variable, axis: int) -> int:
        """Only the HDF5 below shows that. An unwritten step has no value, if it is filled."""
        stored = array.stored
        steps = stored.shape[axis]
        if not self._file.data_model.startswith("NETCDF4"):
            return steps
        is_fixed = not stored.get_dims()[axis].isunlimited()
        is_unfilled = (
            is_fixed and stored.chunking() != "contiguous" and "filling off" in str(stored)
        )
        if not is_unfilled and np.ma.count(array.read((*[slice(None)] * axis, steps - 1))):
            return steps
        import h5py

        with h5py.File(from_here(self.path), "r") as file:
            dataset = file[array.group].get(f"_nc4_non_coord_{array.name}")
            return steps_written(dataset or file[array.group][array.name], axis)

    def _group_attributes(self, array: Variable) -> Iterator[dict[str, Any]]:
        return map(vars, self._groups_of(array))
