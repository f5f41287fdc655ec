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

_PLACING = re.compile(
    "(geo)?transform|affine|[xy](ll|ul)(corner|center)?|ul[xy](map)?|[xy]?origin[xy]?"
)
_SPACING = re.compile("d(elta)?(y|lat)|yres|pixelheight|(y|pixel)?(spacing|size|resolution)y?")
_VECTOR = re.compile(
    "^[^pi]$|^h?[uvq].{0,2}$|vel|speed|wind|mom|flux|flow(?!elem|link)|disch|slope|grad|tau|stress"
    "|force|mann|rough|disp"
)


class Signs:
    """`places` are the axes of one step of the array. `has_mesh` is of the study.

    Attributes:
        variables: those that tell of some mesh, the likeliest to be the array's first.
    """

    def __init__(self, around: Surroundings, places: list[Dimension], has_mesh: bool) -> None:
        self._around, self._places, self._has_mesh = around, places, has_mesh
        every: dict[str, Variable] = {}
        for one in *around.named, *around.closest_first():
            every.setdefault(one.name, one)
        own = {one.name for one in places}
        others = [one for one in every.values() if one.name not in own]
        self._twins = self._twins_among(others) if has_mesh else set()
        self.variables = [one for one in others if self._is_one(one)]
        self.variables.sort(key=lambda one: not self._shares_an_axis(one))

    def unread(self, read: set[str]) -> Iterator[str]:
        """What has none of the array's axes is another mesh's, unless the study has one for it."""
        around, axes = self._around, [one.name for one in self._places]
        has_mesh = self._has_mesh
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
            spelt = {names.plain(name) for it in around.holders() for name in it.attributes}
            has_way_up = len(self._places) > 1 or not spelt & {"ymin", "miny"}
            tops = ["north", "ytop"] + ["ymax", "maxy"] * has_way_up
            tops += ["extent", "bbox", "boundingbox", "bounds"] * (len(self._places) > 1)
            for name, value in (item for it in around.holders() for item in it.attributes.items()):
                is_numbers = np.ravel(value).dtype.kind in "iuf" or "transform" in name.lower()
                falls = _SPACING.fullmatch(names.plain(name)) and "-" in str(value).replace(
                    "e-", ""
                )
                is_top = names.plain(name) in tops
                if is_numbers and (falls or is_top or _is_placing(name)):
                    yield f"the attribute {name}"

    def _is_one(self, one: Variable) -> bool:
        role, axes = names.role_of(one.name, one), len(one.stored.shape or ())
        if "topology" in one.text("cf_role") or {"x", "y"} <= {*map(str.lower, one.members)}:
            return True
        if one.size < 2 or not one.is_numeric or role in ("z", "time", "layer"):
            return False
        is_named = any(one.name == other.name for other in self._around.named)
        group = "" if self._around.is_near(one) else one.group.rpartition("/")[2]
        return bool(
            role
            or (is_named and one.kind == "f" and self._shares_an_axis(one))
            or (axes > 1 and names.is_table(one.name))
            or names.speaks_of_mesh(f"{group} {one.name} {one.text('long_name')}")
            or one.name in self._twins
        )

    def _twins_among(self, variables: list[Variable]) -> set[str]:
        """Whose names differ only as x and y do, unless they are likelier to be a vector."""
        found, known = set(), {one.name.lower(): one.name for one in variables}
        for one in variables:
            is_still = one.stored.shape != self._around.array.stored.shape
            for mark in re.finditer("x|east", name := one.name.lower()):
                before, after = name[: mark.start()], name[mark.end() :]
                twin = known.get(before + {"x": "y", "east": "north"}[mark[0]] + after)
                stem = names.plain(before + after)
                is_vector = bool(stem and _VECTOR.search(stem))
                may_be = is_length(one.units()) if one.units() else is_still
                if twin and may_be and not is_vector:
                    found |= {one.name, twin}
        return found

    def _shares_an_axis(self, one: Variable) -> bool:
        shape, cells = one.stored.shape or (), math.prod(place.size for place in self._places)
        return (cells in shape and not any(one.axes)) or any(
            name == place.name if name and place.name else size - place.size in (0, 1)
            for name, size in zip(one.axes, shape)
            for place in self._places
        )


def _is_placing(name: str) -> bool:
    return bool(_PLACING.fullmatch(names.plain(name)))
