"""The meshes in a NetCDF or HDF5 file, from the variables by which beside.py places its arrays."""

from __future__ import annotations

import re
from typing import Any, Iterator

import numpy as np

from quorra.feed import names
from quorra.feed.beside import Places, cells_before_ghosts, first_index
from quorra.feed.decoding import Surroundings, Variable
from quorra.feed.meshes import Block, Mesh, Sought, mesh_of
from quorra.feed.output import Wanted

_BOUNDS = re.compile("contour|bnds|bounds|vertices", re.IGNORECASE)
_HEC_RAS_UNITS = {"US Customary": "ft", "SI Units": "m"}


def units_of(around: Surroundings, name: str, in_degrees: bool | None) -> str:
    """Of the coordinate of that name."""
    if in_degrees:
        return "degrees"
    own = found.units() if (found := around.find(name)) else ""
    return own or _HEC_RAS_UNITS.get(around.as_variable().text("Units System"), "")


def may_list_corners(table: Variable) -> bool:
    shape: Any = table.stored.shape or ()
    is_fit = table.kind in "iu" and len(shape) == 2 and max(shape) > 2 and shape[1] != 2
    return is_fit and names.lists_corners(table.name)


def by_table(around: Surroundings, topology: Variable | None, sought: Sought) -> Iterator[Mesh]:
    """`around` is that of a table of corners, which UGRID's `topology` may declare."""
    table = around.array
    corners = np.nan_to_num(table.numbers(), nan=-1).astype(int)
    if topology:
        is_turned = table.axes[1] == (topology.text("face_dimension") or None)
        variables = [*filter(None, map(around.find, topology.text("node_coordinates").split()))]
    else:
        is_turned = 2 < len(corners) <= 4 < corners.shape[1]
        variables = around.closest_first()
    corners = corners.T if is_turned else corners
    pairs = Places(around, [], None, 0, Wanted("", 0)).pairs_in(variables, bool(topology))
    for x, y in sorted(pairs, key=lambda pair: pair[0].in_degrees == (not sought.in_degrees)):
        is_of_cells = "cent" in x.name.lower() or bool({*x.axes} & {*table.axes} - {""})
        if is_of_cells or x.values.ndim != 1 or x.values.shape != y.values.shape:
            continue
        if (first := first_index(table, corners, len(x.values), bool(topology))) is None:
            continue
        points = np.stack([x.values, y.values], -1)
        name, units = f"{table.group}/{table.name}".lstrip("/"), units_of(
            around, x.name, x.in_degrees
        )
        for cells in sorted({cells_before_ghosts(around, len(corners)), len(corners)}):
            yield mesh_of(points, Block(corners[:cells] - first))._replace(name=name, units=units)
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
        yield mesh_of(points[is_given], Block(corners))._replace(name=x.name, units=units)
