"""Which of the variables near an array say where its cells are, and when.

An axis that has a name belongs to the axis of that name. Without one, only the sizes can tell.
"""

from __future__ import annotations

import itertools
import re
from typing import Any, Iterator, NamedTuple

import numpy as np

from quorra.feed.decoding import Variable
from quorra.feed.grid import Auxiliary, Dimension

_EDGES = re.compile("edge|bound|bnd|node|corner|vert|stag", re.IGNORECASE)


class Candidate(NamedTuple):
    variable: Variable
    role: str
    names: list[str]  # of its axes that are longer than 1, each of which may be empty

    def shape(self) -> tuple[int, ...]:
        return tuple(size for size in self.variable.stored.shape if size > 1)

    def along(self, axes: list[int], values: Any = None) -> Auxiliary:
        values = self.values() if values is None else values
        name, units = self.variable.name, self.variable.text("units")
        clues = f"{name} {units} {self.variable.text('standard_name')}".lower()
        if any(word in clues for word in ("degree", "lon", "lat")):
            return Auxiliary(self.role, axes, values, True)
        could_be = not (units or "projection" in clues or (np.abs(values) > 360).any())
        return Auxiliary(self.role, axes, values, None if could_be else False)

    def values(self) -> Any:
        return np.ma.filled(self.variable.read().astype(float), np.nan).reshape(self.shape())


def time_among(candidates: list[Candidate], axis: Dimension) -> Dimension:
    """The time axis with its coordinates, if one of them has those."""

    def is_called_time(one: Variable) -> bool:
        by_name = re.fullmatch("t|[Tt]imes?|TIMES?", one.name)  # T may be a temperature
        return bool(by_name) or one.text("standard_name") == "time" or one.text("axis") == "T"

    for one in sorted(candidates, key=lambda one: not is_called_time(one.variable)):
        is_named_alike = bool(axis.name) and one.names == [axis.name]
        is_named_unlike = bool(axis.name) and any(one.names) and not is_named_alike
        has_dates = is_named_alike and " since " in one.variable.text("units")
        if one.role == "time" and one.variable.size == axis.size and not is_named_unlike:
            if len(one.shape()) < 2 and (is_called_time(one.variable) or has_dates):
                return Dimension.of(axis.name, axis.size, one.variable)
    return axis


def auxiliaries_among(candidates: list[Candidate], places: list[Dimension]) -> list[Auxiliary]:
    """`places` are the axes of one step."""
    names, found, left = [one.name for one in places], [], []
    for one in (one for one in candidates if one.role in ("x", "y") and one.names):
        axes = [names.index(name) for name in one.names if name and name in names]
        own = [axis for axis, place in enumerate(places) if place.role == one.role]
        if _fits(one, axes, places):
            found.append(one.along(axes))
        elif not any(one.names) and _fits(one, own, places):
            found.append(one.along(own))
        else:
            left.append(one)
    if {one.role for one in found} == {"x", "y"}:
        return found
    if not found and len({one.role for one in left}) == 1 and len(places) > 1:
        axis = len(places) - (1 if left[0].role == "x" else 2)  # as in an array with no coordinates
        is_free = not any(left[0].names) and places[axis].role is None
        return [left[0].along([axis])] if is_free and _fits(left[0], [axis], places) else []
    pairs = itertools.product(*([one for one in left if one.role == role] for role in "xy"))
    layers = {one.variable.size for one in candidates if one.role == "z" and len(one.shape()) == 1}
    return found + next((pair for x, y in pairs for pair in _by_size(x, y, places, layers)), [])


def _fits(one: Candidate, axes: list[int], places: list[Dimension]) -> bool:
    return len(set(axes)) == len(axes) and one.shape() == tuple(places[at].size for at in axes)


def _by_size(
    x: Candidate, y: Candidate, places: list[Dimension], layers: set[int]
) -> Iterator[list[Auxiliary]]:
    """The ways in which they may belong to the axes, the likeliest first. z has `layers`."""
    sizes = tuple(one.size for one in places)
    is_free = not (all(x.names + y.names) and all(one.name for one in places))
    count = len(x.shape())
    runs = [list(range(first, first + count)) for first in reversed(range(len(sizes) - count + 1))]
    if count == len(y.shape()) == 1:
        neighbours = [(axis + 1, axis) for axis in reversed(range(len(sizes) - 1))]
        ways = [*itertools.product((0, 1), [*neighbours, *(pair[::-1] for pair in neighbours)])]
        # The edges of the last two axes may be just as many as the cells of two others.
        may_be_edges = x.shape() + y.shape() == tuple(size + 1 for size in sizes[:-3:-1])
        if may_be_edges and len(sizes) == 3 and layers & {sizes[0], sizes[0] + 1}:
            ways = [(1, (2, 1)), *ways]
        for edges, axes in ways if is_free or x.names != y.names else ():
            if (is_free or edges) and all(
                one.shape() == (sizes[axis] + edges,) and places[axis].role in (None, one.role)
                for one, axis in zip((x, y), axes)
            ):
                means = [
                    np.convolve(one.values(), [0.5, 0.5] if edges else 1, "valid") for one in (x, y)
                ]
                pair = [one.along([axis], mean) for one, axis, mean in zip((x, y), axes, means)]
                for one, found in zip((x, y), pair):
                    is_foreign = not (is_free or _EDGES.search(one.names[0]))
                    found.is_guessed = is_foreign or (may_be_edges and not edges)
                yield pair
    if is_free and x.shape() == y.shape():
        for run in *runs, *(one[::-1] for one in runs):
            if _fits(x, run, places):
                yield [x.along(run), y.along(run)]
        if x.shape() == (np.prod(sizes),):
            yield [one.along([*range(len(sizes))], one.values().reshape(sizes)) for one in (x, y)]
