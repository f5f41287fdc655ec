"""Where the variables beside an array say that its cells are.

A file that describes a mesh is either read here or refused: see signs.py. An axis that has a name
belongs to the axis of that name. Without one, only the sizes can tell.
"""

from __future__ import annotations

import itertools
import math
import re
from typing import Any, Iterable, Iterator, NamedTuple

import numpy as np

from quorra.feed import names
from quorra.feed.decoding import Surroundings, Variable
from quorra.feed.grid import Coordinate, Dimension, are_indices, is_monotonic
from quorra.feed.output import Wanted
from quorra.feed.signs import Signs

_EDGES = re.compile("edge|bound|bnd|node|corner|vert|stag", re.IGNORECASE)
_MOST_CORNERS = 32
_MOST_TRIED = 6  # variables of unknown meaning

Found = dict[str, Coordinate]


class _List(NamedTuple):
    """An x or a y, less any axes of the size 1. Those that it has may have empty names."""

    name: str
    axes: list[str]
    values: Any
    in_degrees: bool | None
    is_far: bool = False
    moves: bool = False


def _in_degrees(variable: Variable, values: Any) -> bool | None:
    clues = f"{variable.name} {variable.text('units')} {variable.text('standard_name')}".lower()
    if (np.abs(values) > 720).any():
        return False
    if re.search("degree|lon|lat", clues):
        return True
    return False if variable.text("units") or "projection" in clues else None


def _means(points: Any, corners: Any) -> Any:
    """`corners` has a row for each cell, which is padded with negative numbers."""
    return np.where(corners < 0, 0, points[corners.clip(0)]).sum(1) / (corners >= 0).sum(1).clip(1)


def cells_before_ghosts(around: Surroundings, size: int) -> int:
    """HEC-RAS ends its cells with one for each face of the boundary, which has only two corners."""
    for table in around.array, *around.closest_first():
        if table.name == "Cells FacePoint Indexes" and table.stored.shape[0] == size:
            is_cell = (table.read() >= 0).sum(1) > 2
            return int(is_cell.sum()) if is_cell[: is_cell.sum()].all() else size
    return size


def first_index(table: Variable, corners: Any, points: int, is_declared: bool) -> int | None:
    """From which a table counts so many points; or None, if it is not one of those.

    Unless it is declared, it must reach the last point, which shows how it counts.
    """
    first = corners.max() + 1 - points
    if "elem_type" in table.attributes:  # Exodus, where each block has only some of the points
        first = int(corners.min() > 0)
    elif is_declared or "start_index" in table.attributes:
        first = int(float(table.text("start_index") or 0)) if first <= 1 else first
    return first if first in (0, 1) and corners.max() - first < points else None


class Places:
    """Of the array's step `step` along the axis `time`. `places` are the axes of one step.

    Attributes:
        found: its x, y and z, as far as the file has them.
        unread: what else in the file describes its mesh, if x or y is lacking.
    """

    def __init__(
        self,
        around: Surroundings,
        places: list[Dimension],
        time: Dimension | None,
        step: int,
        wanted: Wanted,
    ) -> None:
        self._around, self._places, self._wanted = around, places, wanted
        self._time, self._step = time, step
        self._sizes = tuple(one.size for one in places)
        self._named = around.named
        self.unread = ""
        self._indices: set[str] = set()
        self.found = own = self._own()
        known = [role for role, one in own.items() if not are_indices(one.values.ravel())]
        if not places or {*"xy"[: len(places)]} <= {*known}:
            return
        self._indices = own.keys() - {*known}
        for role, one in self._best_reading().items():
            if role not in own or (role not in known and one.axis() == own[role].axis()):
                own[role] = one
        if any(
            role not in own or own[role].is_own and role not in known
            for role in "xy"[: len(places)]
        ):
            self._settle_the_rest()

    def corners(self) -> Any:
        """The numbers in all its tables of those, which show a mesh that has been remade."""
        time, tables = self._time and self._time.name, [np.arange(0)]
        for one in (it for it in self._tables() if it.kind in "iu" and it.size > 1):
            index = tuple(self._step if time and it == time else slice(None) for it in one.axes)
            tables.append(np.ravel(one.stored[index]))
        return np.concatenate(tables)

    def landmarks(self) -> list[Coordinate]:
        """Every x and y of its cells, since only one kind may show that they move.

        A nest that follows a storm may keep its x and y, and change its longitudes.
        """
        found = [*self.found.values()]
        read, named = {one.name for one in found}, {one.name for one in self._named}
        axes = {one.name for one in self._places}
        others = [
            one
            for one in (*self._named, *self._around.near)
            if one.name not in read and axes & {*one.axes} - {""}
        ]
        for one in (it for role in "xy" for it in self._lists(others, role)):
            if (one.name in named or one.in_degrees) and (along := self._axes_of(one)):
                found.append(self._coordinate(one, along))
        return found

    def origin(self) -> dict[str, Any]:
        """The attributes that say where a raster is, for one that has no coordinates."""
        given = (one for holder in self._around.holders() for one in holder.attributes.items())
        origins = {name: np.ravel(it) for name, it in given if names.is_origin(name)}
        return {name: it[None] for name, it in origins.items() if it.dtype.kind in "iuf"}

    def _tables(self) -> list[Variable]:
        return [one for one in self._around.closest_first() if names.lists_corners(one.name)]

    def _own(self) -> Found:
        found = {}
        for axis, one in enumerate(self._places):
            if one.role in ("x", "y", "z") and one.variable:
                if (values := one.variable.numbers()) is not None:
                    spread = self._spread(values.ravel(), [axis])
                    degrees = _in_degrees(one.variable, values)
                    found[one.role] = Coordinate(one.name, spread, degrees, is_own=True)
        return found

    def _best_reading(self) -> Found:
        """The first. If it is not in the units of the study's mesh, a later one may be."""
        first: Found = {}
        for found in self._readings():
            kinds = {one.in_degrees for one in found.values()} - {None}
            is_alike = self._wanted.in_degrees is None or kinds <= {self._wanted.in_degrees}
            is_sure = len(found) == 2 and not any(one.is_guessed for one in found.values())
            if is_alike and (is_sure or not first):
                return found
            first = first or found
        return first

    def _readings(self) -> Iterator[Found]:
        """The surest first."""
        yield from self._by_ugrid()
        yield from self._fitted(self._pairs_among(self._named))
        near = [*self._pairs_among([*self._named, *self._around.near])]
        yield from self._fitted(near)
        yield from self._by_geotransform()
        every = self._around.closest_first()
        pairs = near + [one for one in self._pairs_among(every) if one[0].is_far]
        yield from self._fitted(pairs[len(near) :])
        yield from self._by_corners(pairs, self._tables())
        yield from self._by_columns(pairs)
        yield {
            role: self._coordinate(one, axes)
            for role in "xy"
            for one in self._lists([*self._named, *self._around.near], role)[::-1]
            if not one.moves and (axes := self._axes_of(one, role))
        }

    # The lists of x and y

    def _list(self, variable: Variable, column: Any = ...) -> _List:
        axes, shape, time = list(variable.axes), variable.stored.shape, self._time
        at = axes.index(time.name) if time and time.name and time.name in axes else None
        if time and not any(axes) and shape[: 1 + len(self._sizes)] == (time.size, *self._sizes):
            at = 0
        if at is not None:
            del axes[at]
        values = variable.numbers(... if at is None else (*[slice(None)] * at, self._step))
        if column is not ...:
            del axes[column[0]]
            values = values.take(column[1], column[0])
        axes = [name for name, size in zip(axes, values.shape) if size > 1]
        is_far = not self._around.is_near(variable)
        facts = _in_degrees(variable, values), is_far, at is not None
        return _List(variable.name, axes, values.squeeze(), *facts)

    def _lists(self, variables: Iterable[Variable], role: str) -> list[_List]:
        counted = self.found[role].name if role in self._indices else None
        usable = (
            one for one in variables if one.size > 1 and one.is_numeric and one.name != counted
        )
        return [self._list(one) for one in usable if names.role_of(one.name, one) == role]

    def pairs_in(self, variables: list[Variable], is_declared: bool) -> list[tuple[_List, _List]]:
        """Each x and y. If two are declared to be coordinates, they need not be called so."""
        if is_declared and len(variables) in (2, 3):
            if not any(names.role_of(one.name, one) for one in variables[:2]):
                return [(self._list(variables[0]), self._list(variables[1]))]
        return [*self._pairs_among(variables)]

    def _pairs_among(self, variables: list[Variable]) -> Iterator[tuple[_List, _List]]:
        """FVCOM fills the kind that it does not use with zeros."""
        variables = [*{(one.group, one.name): one for one in variables}.values()]
        xs, ys = (self._lists(variables, role) for role in "xy")
        pairs = [(x, y) for x in xs for y in ys if {x.in_degrees, y.in_degrees} != {True, False}]
        for one in variables:
            shape: Any = one.stored.shape or ()
            is_real = one.is_numeric and (one.kind == "f" or re.search("(?i)coord|loc", one.name))
            moves = bool(self._time and self._time.name and self._time.name in one.axes)
            if is_real and names.is_table(one.name) and len(shape) > 1 + moves:
                if axis := -1 if shape[-1] in (2, 3) else -2 * (shape[-2] in (2, 3)):
                    x, y = (self._list(one, (axis, column)) for column in (0, 1))
                    pairs.append((y, x) if "latlon" in names.plain(one.name) else (x, y))
        for x, y in sorted(pairs, key=lambda pair: pair[0].in_degrees != pair[1].in_degrees):
            # A y that alone changes with time is a depth.
            if (x.values.any() or y.values.any()) and x.moves >= y.moves:
                yield self._from_corner(x, "xllcorner"), self._from_corner(y, "yllcorner")

    def _from_corner(self, one: _List, attribute: str) -> _List:
        """ANUGA counts its points from there."""
        corner = self._around.is_sww() and float(self._around.attributes.get(attribute, 0))
        if not corner:
            return one
        return one._replace(values=one.values + corner, in_degrees=False)

    # How they belong to the array's axes

    def _spread(self, values: Any, axes: list[int]) -> Any:
        shape = [size if axis in axes else 1 for axis, size in enumerate(self._sizes)]
        return values.transpose(np.argsort(axes)).reshape(shape)

    def _coordinate(self, one: _List, axes: list[int], is_guessed: bool = False) -> Coordinate:
        values = self._spread(one.values, axes)
        for axis in axes if len(axes) > 1 else ():
            if (values == (first := values.take([0], axis))).all():
                values = first
        is_guessed |= one.is_far
        return Coordinate(one.name, values, one.in_degrees, is_guessed=is_guessed, moves=one.moves)

    def _axes_of(self, one: _List, role: str = "") -> list[int] | None:
        """By their names. Or else the one that has its role, or where it would be without any."""
        axes = [at for name in one.axes for at, it in enumerate(self._places) if it.name == name]
        if not any(one.axes):
            axes = [at for at, place in enumerate(self._places) if role and place.role == role]
            usual = max(len(self._places) - (1 if role == "x" else 2), 0)
            axes = axes or [usual] * bool(role and self._places[usual].role is None)
        is_fit = one.values.shape == tuple(self._sizes[at] for at in axes)
        return axes if axes and is_fit and len(set(axes)) == len(axes) else None

    def _fitted(self, pairs: Iterable[tuple[_List, _List]]) -> Iterator[Found]:
        pairs = list(pairs)
        for x, y in pairs:
            if (x_axes := self._axes_of(x)) and (y_axes := self._axes_of(y)):
                yield {"x": self._coordinate(x, x_axes), "y": self._coordinate(y, y_axes)}
        for x, y in pairs:
            yield from self._by_size(x, y)

    def _by_size(self, x: _List, y: _List) -> Iterator[Found]:
        """The ways in which they may belong to the axes, the likeliest first."""
        sizes, count = self._sizes, x.values.ndim
        is_free = not (all(x.axes + y.axes) and all(one.name for one in self._places))
        if count == y.values.ndim == 1 and (is_free or x.axes != y.axes):
            neighbours = [(axis + 1, axis) for axis in reversed(range(len(sizes) - 1))]
            ways = [*itertools.product((0, 1), [*neighbours, *(one[::-1] for one in neighbours)])]
            # The edges of the last two axes may be just as many as the cells of two others.
            may_be_edges = (len(x.values) - 1, len(y.values) - 1) == sizes[:-3:-1]
            layers = {len(one.values) for one in self._lists(self._around.near, "z")}
            if may_be_edges and len(sizes) == 3 and layers & {sizes[0], sizes[0] + 1}:
                ways = [(1, (2, 1)), *ways]
            for edges, axes in ways:
                found = {}
                for role, one, axis in zip("xy", (x, y), axes):
                    if len(one.values) == sizes[axis] + edges:
                        if self._places[axis].role in (None, role):
                            is_sure = is_free or (edges and _EDGES.search(one.axes[0]))
                            wraps = edges and role == "x" and one.in_degrees
                            line = np.unwrap(one.values, period=360) if wraps else one.values
                            mean = np.convolve(line, [0.5, 0.5] if edges else 1, "valid")
                            is_guessed = not is_sure or (may_be_edges and not edges)
                            found[role] = self._coordinate(
                                one._replace(values=mean), [axis], is_guessed
                            )
                if len(found) == 2:
                    yield found
        if count == 2 and x.values.shape == y.values.shape == tuple(it + 1 for it in sizes[-2:]):
            sums = (one.values[1:] + one.values[:-1] for one in (x, y))
            x, y = (
                one._replace(values=(it[:, 1:] + it[:, :-1]) / 4) for one, it in zip((x, y), sums)
            )
            is_free = True  # they were the corners of a curved grid
        if is_free and x.values.shape == y.values.shape:
            if x.values.shape == (math.prod(sizes),):
                x, y = (one._replace(values=one.values.reshape(sizes)) for one in (x, y))
            count = x.values.ndim
            runs = [[*range(at, at + count)] for at in reversed(range(len(sizes) - count + 1))]
            for run in *runs, *(one[::-1] for one in runs):
                if x.values.shape == tuple(sizes[axis] for axis in run):
                    yield {"x": self._coordinate(x, run), "y": self._coordinate(y, run)}

    def _axis_like(self, name: str, size: int) -> int | None:
        alike = (at for at, one in enumerate(self._places) if one.size == size)
        return next((at for at in alike if not name or self._places[at].name in (name, "")), None)

    # The conventions

    def _by_ugrid(self) -> Iterator[Found]:
        array, find = self._around.array, self._around.find
        if not (mesh := find(array.text("mesh"))):
            return

        def pairs_of(location: str) -> list[tuple[_List, _List]]:
            assert mesh
            listed = [*filter(None, map(find, mesh.text(f"{location}_coordinates").split()))]
            return self.pairs_in(listed, is_declared=True)

        location = array.text("location")
        yield from self._fitted(pairs_of(location))
        if table := find(mesh.text(f"{location}_node_connectivity")):
            yield from self._by_corners(pairs_of("node"), [table], is_declared=True)

    def _by_corners(
        self, pairs: list[tuple[_List, _List]], tables: list[Variable], is_declared: bool = False
    ) -> Iterator[Found]:
        for table, along in itertools.product(tables, (0, 1)):
            shape: Any = table.stored.shape or ()
            axes = table.axes
            if len(shape) == len(self._sizes) == 1 and shape[0] % self._sizes[0] == along == 0:
                shape, axes = (self._sizes[0], shape[0] // self._sizes[0]), ("", "")  # row by row
            if len(shape) != 2 or not (is_declared or table.kind in "iu"):
                continue
            axis = self._axis_like(axes[along], shape[along])
            if axis is None or not 1 < shape[1 - along] <= _MOST_CORNERS:
                continue
            numbers = np.nan_to_num(table.numbers(), nan=-1).reshape(shape)
            corners = np.moveaxis(numbers, along, 0).astype(int)
            for x, y in (one for one in pairs if one[0].values.shape == one[1].values.shape):
                first = first_index(table, corners, len(x.values), is_declared)
                if x.values.ndim == 1 and first is not None:
                    name = f"{x.name} and {table.name}"
                    means = (_means(one.values, corners - first) for one in (x, y))
                    yield {
                        role: Coordinate(
                            name, self._spread(mean, [axis]), x.in_degrees, moves=x.moves
                        )
                        for role, mean in zip("xy", means)
                    }

    def _by_columns(self, pairs: list[tuple[_List, _List]]) -> Iterator[Found]:
        """TUFLOW FV's idx2 gives each cell in three dimensions its column, from 1."""
        if (table := self._around.find("idx2")) and table.axes == (self._places[0].name,):
            columns = table.read() - 1
            for pair in (one for one in pairs if one[0].values.shape == (columns.max() + 1,)):
                stacked = (one._replace(values=one.values[columns]) for one in pair)
                yield {role: self._coordinate(one, [0]) for role, one in zip("xy", stacked)}

    def _by_geotransform(self) -> Iterator[Found]:
        """GDAL's own files have it as in memory, whichever way up they have their rows."""
        texts = (
            one.text(name)
            for one in self._around.holders()
            for name in one.attributes
            if names.plain(name) == "geotransform"
        )
        numbers = np.array(next(texts, "").replace(",", " ").split(), float)
        if len(numbers) != 6 or len(self._sizes) < 2 or "GDAL" in self._around.attributes:
            return
        axes = [len(self._sizes) - 2, len(self._sizes) - 1]
        roles = [one.role for one in self._places]
        if "x" in roles and "y" in roles:
            axes = [roles.index("y"), roles.index("x")]
        row, column = np.indices([self._sizes[axis] for axis in axes]) + 0.5
        yield {
            role: self._coordinate(_List("GeoTransform", [], a + b * column + c * row, None), axes)
            for role, (a, b, c) in zip("xy", numbers.reshape(2, 3))
        }

    def _by_lines_of_the_mesh(self) -> Found:
        """Of any names: a row that has the x of the study's grid, and a column that has its y."""
        if self._sizes[::-1] != self._wanted.grid or len(self._sizes) != 2 or self.found:
            return {}
        lines: list[list[Coordinate]] = [[], []]
        for one in (it for it in self._around.near if it.is_numeric and it.axes != (it.name,)):
            for axis, size in enumerate(self._sizes):
                if one.stored.shape not in ((size,), self._sizes):
                    continue
                index = (slice(None), 0) if axis == 0 else (0, slice(None))
                line = one.numbers(... if len(one.stored.shape) == 1 else index)
                name = one.axes[axis if len(one.axes) == 2 else 0]
                if is_monotonic(line) and name in ("", self._places[axis].name):
                    lines[axis].append(Coordinate(one.name, self._spread(line, [axis])))
        fitting = []
        for y, x in (two for two in itertools.product(*lines) if two[0].name != two[1].name):
            columns = np.meshgrid(*(np.sort(one.values.ravel()) for one in (x, y)))
            if not self._wanted.misfit(np.stack(columns, -1).reshape(-1, 2)):
                fitting.append({"x": x, "y": y})
        return fitting[0] if len(fitting) == 1 else {}

    def _by_origin(self) -> Found:
        """Rows that begin at an origin, if its spacings then give just the study's cells."""
        given = {
            names.plain(name): np.ravel(value)
            for one in self._around.holders()[::-1]
            for name, value in one.attributes.items()
            if np.ravel(value).dtype.kind in "iuf"
        }

        def pair(*spellings: str) -> list[float]:
            for one in (it.split() for it in spellings if {*it.split()} <= given.keys()):
                return [*np.concatenate([given[name] for name in one]), np.nan][:2]
            return [np.nan] * 2

        origin = pair("origin", "xorigin yorigin", "originx originy")
        spacing = pair("dx dy", "spacing", "dx dx", "cellsize cellsize")
        if self.found or len(self._sizes) != 2 or not np.isfinite(origin + spacing).all():
            return {}
        if self._places[0].role == "x" or self._places[1].role == "y":
            return {}
        for half in 0.5, 0:  # it may be a corner or a centre
            x, y = (
                start + step * (np.arange(size) + half)
                for start, step, size in zip(origin, spacing, self._sizes[::-1])
            )
            centres = np.stack(np.meshgrid(np.sort(x), np.sort(y)), -1).reshape(-1, 2)
            if not self._wanted.misfit(centres):
                lines = {"x": self._spread(x, [1]), "y": self._spread(y, [0])}
                return {role: Coordinate("origin", line) for role, line in lines.items()}
        return {}

    def _settle_the_rest(self) -> None:
        """Variables of unknown meaning are the x and y if the study's mesh has just those."""
        has_both = {"x", "y"} <= self.found.keys()  # which count up, and yet may be lengths
        has_mesh = self._wanted.in_degrees is not None and not has_both
        signs = Signs(self._around, self._places, has_mesh)
        read = {one.name for one in self.found.values()}
        read |= {one.name for one in signs.variables if has_both and names.role_of(one.name, one)}
        if has_mesh and not self._wanted.any_mesh:
            if found := self._by_lines_of_the_mesh() or self._by_origin():
                self.found = found
                return
            lists = [self._list(one) for one in signs.variables[:_MOST_TRIED] if one.is_numeric]
            lists += [  # which may be those of each cell's corners
                one._replace(
                    axes=one.axes[:-1], values=np.ma.masked_invalid(one.values).mean(-1).data
                )
                for one in lists
                if one.values.shape[:-1] == self._sizes
            ]
            for found in self._fitted((x, y) for x in lists for y in lists if x is not y):
                columns = [np.broadcast_to(one.values, self._sizes) for one in found.values()]
                if not self._wanted.misfit(np.stack(columns, -1).reshape(-1, 2)):
                    self.found = found
                    return
        self.unread = ", ".join([*signs.unread(read)][:6])
