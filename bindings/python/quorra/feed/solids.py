"""Whether a table of corners lists flat cells or solids. Four corners may be either."""

from __future__ import annotations

import re
from typing import Any

import numpy as np

from quorra.errors import BadInput
from quorra.feed import names
from quorra.feed.decoding import Variable
from quorra.feed.meshes import Block

# By the start of their names: whether they are solid, and their corners, which come before the
# further nodes of a quadratic element.
_KINDS = {
    "tet": (True, 4),
    "pyr": (True, 5),
    "wedge|prism|penta(?!g)": (True, 6),
    "hex(?!ag)|brick": (True, 8),
    "tri": (False, 3),
    "quad|shell": (False, 4),
}
_SHARED_BY_SOLIDS = {4: 3, 5: 3, 6: 4, 8: 4}  # the corners that a neighbour must have in common
_SAMPLE = 16  # cells
_LEAST_THICKNESS = 0.1  # of a lone solid's width


def _stated_kind(table: Variable) -> tuple[bool, int] | None:
    is_label = re.compile("(elem|element|cell|topology|shape)type").fullmatch
    for label in (table.text(one) for one in table.attributes if is_label(names.plain(one))):
        for spelt, kind in _KINDS.items():
            if re.match(spelt, label.lower()):
                return kind
    return None


def states_kind(table: Variable) -> bool:
    return _stated_kind(table) is not None


def _are_solid(name: str, corners: Any, points: Any) -> bool:
    """Flat cells share two corners at most, and solids a whole face."""
    count = corners.shape[1]
    if count not in _SHARED_BY_SOLIDS or corners.min() < 0:
        return False
    sample = corners[:: len(corners) // _SAMPLE + 1]
    if any(len({*cell}) < count for cell in sample):  # as a padded polygon has
        return False
    shared = []
    for cell in sample:
        others = np.isin(corners, cell).sum(1)
        shared.append(others[others < count].max(initial=0))
    if max(shared) >= _SHARED_BY_SOLIDS[count]:
        return True
    if min(shared) > 2:
        raise BadInput(
            f"the cells of '{name}' may be solids or quadratic elements. Give it an attribute "
            'that says which, such as elem_type = "WEDGE6" or "TRI6"'
        )
    if max(shared) == 2 or points.shape[1] < 3:
        return False
    cells = points[sample]
    sizes = np.linalg.svd(cells - cells.mean(1, keepdims=True), compute_uv=False)
    return bool((sizes[:, 2] > _LEAST_THICKNESS * sizes[:, 1]).all())


def _folds(corners: Any, points: Any) -> bool:
    """Whether, seen from above, some cells stand on edge, or as many face down as up."""
    if corners.shape[1] not in (3, 4):
        return False
    cells = corners[(corners[:, :3] >= 0).all(1)]
    normals = np.cross(*(points[cells[:, at]] - points[cells[:, 0]] for at in (1, 2)))
    up, sizes = normals[:, 2], np.linalg.norm(normals, axis=1)
    is_closed = abs(up.sum()) < 0.5 * abs(up).sum() < 0.4 * sizes.sum()
    return bool(is_closed or sizes[abs(up) < 1e-3 * sizes].sum() > 0.01 * sizes.sum())


def cells_of(
    table: Variable, corners: Any, points: Any, units: str, is_solid: bool | None = None
) -> tuple[Any, Block]:
    """The points and the cells. `is_solid` is given if the file's convention settles it.

    A surface keeps its z only if it needs that, since a flood model's z is its bed.
    """
    if kind := _stated_kind(table):
        is_solid, corners = kind[0], corners[:, : kind[1]]
    elif is_solid is None:
        is_solid = _are_solid(table.name, corners, points)
    has_z = points.shape[1] == 3 and np.isfinite(points[:, 2]).all()
    if is_solid and not has_z:
        raise BadInput(f"the cells of '{table.name}' are solids, and no z of their nodes was found")
    keeps_z = is_solid or (has_z and units != "degrees" and _folds(corners, points))
    return points[:, : 2 + keeps_z], Block(corners, is_solid)
