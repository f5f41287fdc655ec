"""Whether a file describes a mesh, in a way that need not be one that can be read.

This is what makes a format that nobody has tried safe: it is refused, and not passed unchecked.
"""

from __future__ import annotations

import math
import re
from typing import Iterator

import numpy as np

from quorra.feed import names
from quorra.feed.decoding import Surroundings, Variable
from quorra.feed.grid import Dimension
from quorra.feed.quantities import is_length

_PLACING = re.compile("(geo)?transform|affine|[xy]ll(corner|center)|[xy]?origin[xy]?")
_LETTERED = re.compile(r"(^|[_ ])[xyXY]([_ ]|$)|^[xyXY]\w$|^[^dD][xyXY]$|[a-z][XY]$")


class Signs:
    """`places` are the axes of one step of the array.

    Attributes:
        variables: those that tell of some mesh, the likeliest to be the array's first.
    """

    def __init__(self, around: Surroundings, places: list[Dimension]) -> None:
        self._around, self._places = around, places
        every: dict[str, Variable] = {}
        for one in *around.named, *around.closest_first():
            every.setdefault(one.name, one)
        own = {one.name for one in places}
        self.variables = [it for it in every.values() if it.name not in own and self._is_one(it)]
        self.variables.sort(key=lambda one: not self._shares_an_axis(one))

    def unread(self, read: set[str], has_mesh: bool) -> Iterator[str]:
        """What has none of the array's axes is another mesh's, unless the study has one for it."""
        around, axes = self._around, [one.name for one in self._places]
        is_of_gauges = names.is_gauge(" ".join([around.array.group, *axes]))
        for one in (one for one in self.variables if one.name not in read):
            is_shared = self._shares_an_axis(one) and (around.is_near(one) or not is_of_gauges)
            is_others = is_of_gauges or names.is_gauge(f"{one.name} {one.axes}")
            if is_shared or (has_mesh and not is_others):
                yield f"'{one.name}'"
        if has_mesh or len(self._places) > 1:
            yield from (
                f"'{it.name}'" for it in around.near if it.is_numeric and _is_placing(it.name)
            )
            for name, value in (item for it in around.holders() for item in it.attributes.items()):
                is_numbers = np.ravel(value).dtype.kind in "iuf" or "transform" in name.lower()
                if is_numbers and _is_placing(name):
                    yield f"the attribute {name}"
        for link in ("mesh", "grid", "coordinates") if has_mesh and not read else ():
            for name in around.array.text(link).split():
                if not (around.find(name) or names.is_time(name)):
                    yield f"'{name}', which it lacks"

    def _is_one(self, one: Variable) -> bool:
        role, axes = names.role_of(one.name, one), len(one.stored.shape or ())
        if "topology" in one.text("cf_role") or {"x", "y"} <= {*map(str.lower, one.members)}:
            return True
        if one.size < 2 or not one.is_numeric or role in ("z", "time", "layer"):
            return False
        is_named = any(one.name == other.name for other in self._around.named)
        is_still = one.stored.shape != self._around.array.stored.shape
        return bool(
            role
            or (is_named and one.kind == "f" and self._shares_an_axis(one))
            or (axes > 1 and names.is_table(one.name))
            or names.speaks_of_mesh(f"{one.name} {one.text('long_name')}")
            or (is_still and _LETTERED.search(one.name) and is_length(one.units()))
        )

    def _shares_an_axis(self, one: Variable) -> bool:
        shape, cells = one.stored.shape or (), math.prod(place.size for place in self._places)
        return (cells in shape and not any(one.axes)) or any(
            name == place.name if name and place.name else size - place.size in (0, 1)
            for name, size in zip(one.axes, shape)
            for place in self._places
        )


def _is_placing(name: str) -> bool:
    return bool(_PLACING.fullmatch(names.plain(name)))
