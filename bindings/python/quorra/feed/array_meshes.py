"""The meshes in a NetCDF or HDF5 file, from the variables by which beside.py places its arrays."""

from __future__ import annotations

import itertools
import re
from typing import Any, Iterator

import numpy as np

from quorra.feed import globe, names, solids
from quorra.feed.beside import Places, cells_before_ghosts, first_index
from quorra.feed.decoding import Surroundings, Variable
from quorra.feed.grid import Coordinate, is_monotonic
from quorra.feed.meshes import Block, Mesh, Sought, edges_around, evened, mesh_of, quads_of
from quorra.feed.output import Wanted

_BOUNDS = re.compile("contour|bnds|bounds|vertices", re.IGNORECASE)
_ROUND_OFF = 1e-7
_HEC_RAS_UNITS = {"US Customary": "ft", "SI Units": "m"}


def units_of(around: Surroundings, name: str, in_degrees: bool | None) -> str:
    """Of the coordinate of that name."""
    if in_degrees:
        return "degrees"
    own = found.units() if (found := around.find(name)) else ""
    return own or _HEC_RAS_UNITS.get(around.as_variable().text("Units System"), "")


def name_beside(one: Variable, name: str) -> str:
    return f"{one.group}/{name}".lstrip("/")


def may_list_corners(table: Variable) -> bool:
    shape: Any = table.stored.shape or ()
    is_fit = table.kind in "iu" and len(shape) == 2 and max(shape) > 2 and shape[1] != 2
    return is_fit and names.lists_corners(table.name)


def _heights(name: str, variables: list[Variable], count: int, are_listed: bool) -> list[Any]:
    """The z of the points whose x is called `name`. UGRID lists it after the x and the y."""
    own = next(one for one in variables if one.name == name and one.size % count == 0)
    if own.size > count:  # a table of points
        table = own.numbers().squeeze()
        return [table[:, 2] if table.shape[1] == 3 else table[2]] if table.size == 3 * count else []
    twins = {name[: it.start()] + "z" + name[it.end() :] for it in re.finditer("(?i)x", name)}
    twins = {one.lower() for one in twins}
    for one in variables:
        is_z = one.name.lower() in twins or names.role_of(one.name, one) == "z"
        is_third = are_listed and len(variables) == 3 and one is variables[2]
        if (is_z or is_third) and one.is_numeric and one.size == count and one.group == own.group:
            return [one.numbers().ravel()]
    return []


def by_table(around: Surroundings, topology: Variable | None, sought: Sought) -> Iterator[Mesh]:
    """`around` is that of a table of corners, which UGRID's `topology` may declare."""
    table = around.array
    is_solid = topology and topology.text("volume_node_connectivity") == table.name
    corners = np.nan_to_num(table.numbers(), nan=-1).astype(int)
    if topology:
        is_turned = table.axes[1] == (
            topology.text(f"{'volume' if is_solid else 'face'}_dimension") or None
        )
        variables = [*filter(None, map(around.find, topology.text("node_coordinates").split()))]
    else:
        is_turned = 2 < len(corners) <= 4 < corners.shape[1] and not solids.states_kind(table)
        variables = around.closest_first()
    corners = corners.T if is_turned else corners
    pairs = Places(around, [], None, 0, Wanted("", 0)).pairs_in(variables, bool(topology))
    for x, y in sorted(pairs, key=lambda pair: pair[0].in_degrees == (not sought.in_degrees)):
        is_of_cells = "cent" in x.name.lower() or bool({*x.axes} & {*table.axes} - {""})
        if is_of_cells or x.values.ndim != 1 or x.values.shape != y.values.shape:
            continue
        if (first := first_index(table, corners, len(x.values), bool(topology))) is None:
            continue
        heights = _heights(x.name, variables, len(x.values), bool(topology))
        every = np.stack([x.values, y.values, *heights], -1)
        name, units = name_beside(table, table.name), units_of(around, x.name, x.in_degrees)
        real = cells_before_ghosts(around, len(corners))
        for cells in sorted({real, real if sought.at_nodes else len(corners)}):
            points, block = solids.cells_of(table, corners[:cells] - first, every, units, is_solid)
            yield mesh_of(points, block)._replace(name=name, units=units)
        return


def may_be_x_of_corners(one: Variable) -> bool:
    shape: Any = one.stored.shape or ()
    stem = _BOUNDS.sub("", one.name)
    is_fit = one.kind == "f" and len(shape) == 2 and shape[1] > 2 and stem != one.name
    return is_fit and names.role_of(stem, one) == "x"


def by_bounds(around: Surroundings) -> Iterator[Mesh]:
    """`around` is that of the x of each cell's own corners, as CF and 3Di have them."""
    x = around.array
    twins = {"x": "y", "X": "Y", "lon": "lat", "longitude": "latitude"}
    y = around.find(re.sub("longitude|lon|[xX]", lambda found: twins[found[0]], x.name))
    if y and y.name != x.name and y.stored.shape == x.stored.shape:
        points = np.stack([x.numbers(), y.numbers()], -1)
        is_given = np.isfinite(points).all(-1)
        corners = np.where(is_given, is_given.cumsum().reshape(is_given.shape) - 1, -1)
        units = units_of(around, x.name, "lon" in x.name or "degree" in x.units())
        heights = _heights(x.name, [x, *around.near], x.size, False)
        every = np.column_stack([points.reshape(-1, 2), *heights])[is_given.ravel()]
        mesh = mesh_of(*solids.cells_of(x, corners, every, units))
        yield mesh._replace(name=name_beside(x, x.name), units=units)


def _as_nodes(edges: Any, centres: Coordinate, shape: tuple[int, ...]) -> Iterator[Any]:
    """The ways in which they may be a coordinate of a raster's nodes, as that is stored."""
    rows, columns = shape
    if (axis := centres.axis()) is not None:
        line = centres.values.ravel()
        if edges.shape == (len(line), 2):
            pairs = np.sort(edges)[:, :: 1 if line[0] < line[-1] else -1]
            edges = np.r_[pairs[:, 0], pairs[-1, 1]]
        if edges.shape == (len(line) + 1,):
            yield np.broadcast_to(np.expand_dims(edges, 1 - axis), (rows + 1, columns + 1))
    if edges.shape == (rows + 1, columns + 1):
        yield edges
    if edges.shape == (rows, columns, 4):
        for first, way in itertools.product(range(4), (1, -1)):
            corners = edges[..., (first + way * np.arange(4)) % 4].reshape(-1, 4)
            nodes, quads = np.empty((rows + 1, columns + 1)), quads_of(rows + 1, columns + 1)
            nodes.flat[quads] = corners
            if np.allclose(nodes.flat[quads], corners, _ROUND_OFF, 0):
                yield nodes


def _surround(offsets: Any) -> Any:
    return (offsets.min(0) < 0) & (offsets.max(0) > 0)


def _stated_nodes(
    around: Surroundings, role: str, centres: Coordinate, shape: tuple[int, ...]
) -> Any:
    """The first that has every centre strictly within its cell; or None."""
    own = around.find(centres.name)
    bounds = own and around.find(own.text("bounds"))
    others = (one for one in around.near if names.role_of(_BOUNDS.sub("", one.name), one) == role)
    middles = np.broadcast_to(centres.values, shape)
    for one in (it for it in (bounds, *others) if it and it.is_numeric):
        for nodes in _as_nodes(one.numbers(), centres, shape):
            corners = nodes[:-1, :-1], nodes[:-1, 1:], nodes[1:, 1:], nodes[1:, :-1]
            offsets = np.array(corners) - middles
            is_within = _surround(offsets)
            if role == "x" and centres.in_degrees:
                is_within |= _surround(globe.shorter_way(offsets))
            if is_within.all():
                return nodes
    return None


def by_edges(
    around: Surroundings, found: dict[str, Coordinate], shape: tuple[int, ...], order: Any
) -> Mesh | None:
    """A raster's cells, if its file gives their edges, which need not be halfway between centres.

    `order` lists the cells as they are stored, by their ids.
    """
    nodes = [_stated_nodes(around, role, found[role], shape) for role in "xy"]
    if all(one is None for one in nodes):
        return None
    for at, centres in enumerate((found["x"], found["y"])):
        if nodes[at] is None:
            if centres.axis() is None or not is_monotonic(line := centres.values.ravel()):
                return None
            nodes[at] = next(_as_nodes(edges_around(line), centres, shape))
    points = evened(np.stack(nodes, -1)).reshape(-1, 2)
    return mesh_of(points, Block(quads_of(*nodes[0].shape)[order]))
