"""Lets the variables of a field share the ranks' work, when they are read whole one after another.

A rank does as much to find a percentile's lower bound as to find its estimate and all its bounds,
but xarray's load() asks for each variable by itself.
"""

from __future__ import annotations

from typing import Any, Callable, NamedTuple, Sequence

from numpy.typing import NDArray

MOST_BYTES = 512 << 20  # of a variable that may be read before it is asked for


class Layer(NamedTuple):
    """One variable, as /v1/maps names it."""

    statistics: tuple[str, ...]
    plane: str


class ReadAhead:
    """Once one variable has been read whole, each later one brings its unread companions along.

    They are kept until they are asked for. Threads that race may read a variable twice.
    """

    def __init__(self) -> None:
        self._seen: dict[str, set[Layer]] = {}  # by the request's further parameters
        self._waiting: dict[tuple[str, Layer], NDArray[Any]] = {}

    def read(
        self,
        query: str,
        layer: Layer,
        companions: Sequence[Layer],
        read: Callable[[list[str], list[str]], NDArray[Any]],
    ) -> NDArray[Any]:
        """`read` takes statistics and planes, and gives [statistic, plane, step, cell]."""
        if (waiting := self._waiting.pop((query, layer), None)) is not None:
            return waiting
        seen = self._seen.setdefault(query, set())
        ahead = [one for one in companions if seen and layer not in seen and one not in seen]
        layers = list(dict.fromkeys([layer, *ahead]))
        groups = list(dict.fromkeys(one.statistics for one in layers))
        planes = list(dict.fromkeys(one.plane for one in layers))
        values = read([statistic for group in groups for statistic in group], planes)

        def part(one: Layer) -> NDArray[Any]:
            first = sum(map(len, groups[: groups.index(one.statistics)]))
            return values[first : first + len(one.statistics), planes.index(one.plane)]

        seen.update(layers)
        self._waiting.update({(query, one): part(one) for one in layers[1:]})
        return part(layer)
