"""What every reader of a solver's files provides."""

from __future__ import annotations

import math
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator, NamedTuple

from numpy.typing import NDArray

from quorra.errors import BadInput


class Wanted(NamedTuple):
    """An array, with a value or a vector for each of `cells` cells or nodes."""

    name: str
    cells: int
    vector: bool = False


class Step(NamedTuple):
    """`values` has a row for each id. So has what `centres` returns, unless that is None."""

    values: NDArray[Any]
    centres: Callable[[], NDArray[Any] | None] = lambda: None


class Output:
    """Whole steps in one file."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        """Raises BadInput if the file cannot be read, or has no such array."""
        raise NotImplementedError

    def close(self) -> None:
        pass

    def lacks(self, wanted: Wanted, names: Iterable[str]) -> BadInput:
        listed = ", ".join(sorted(set(names))[:40]) or "none"
        return BadInput(f"{self.path} has no array '{wanted.name}'. It has: {listed}.")

    def misfit(self, wanted: Wanted, shape: tuple[int, ...]) -> BadInput:
        return BadInput(
            f"'{wanted.name}' in {self.path} has the shape {shape}, and the field needs "
            f"{wanted.cells} {'vectors' if wanted.vector else 'values'} for each step.\n"
            "  Every step must be on the study's mesh. Of a vector, send NAME[0] or |NAME|."
        )

    def has_time_axis(self, wanted: Wanted, shape: tuple[int, ...]) -> bool:
        """Whether an array of this shape holds a step for each index of its first axis."""
        places = shape[:-1] if wanted.vector else shape
        if len(places) > 1 and math.prod(places[1:]) == wanted.cells:
            return True
        if math.prod(places) != wanted.cells:
            raise self.misfit(wanted, shape)
        return False
