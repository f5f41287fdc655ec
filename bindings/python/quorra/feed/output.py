"""What every reader of a solver's files provides."""

from __future__ import annotations

from pathlib import Path
from typing import Any, Callable, Iterable, Iterator, NamedTuple

import numpy as np
from numpy.typing import NDArray

from quorra.errors import BadInput
from quorra.feed.meshes import Mesh, Sought

_ROUND_OFF = 1e-5  # of a text file with six digits


def from_here(path: Path) -> Path:
    """For a library that would go by the current folder's name, which a stranger may take."""
    return "/proc/self/cwd" / path


def no_cells_in(path: Path) -> BadInput:
    return BadInput(
        f"{path} has no cells, as if the solver had failed.\n  If the run reaches nothing, let it "
        "write one dry cell."
    )


class NoSuchArray(BadInput):
    names: list[str]  # of those that the file has


class Wanted(NamedTuple):
    """An array, with a value or a vector for each of `cells` cells or nodes."""

    name: str
    cells: int
    vector: bool = False
    fill_value: float | None = None  # the field's own
    grid: tuple[int, ...] = ()  # the number of values along each axis of its place, x first
    in_degrees: bool | None = None  # whether the place's mesh is, if it has one
    any_mesh: bool = False
    misfit: Callable[[Any], str] = lambda centres: ""  # why they are not those of that mesh
    positions: Any = None  # with `any_mesh`, the x, y and z of each id in the place's mesh.file
    may_be_partial: bool = False  # a step with ids, or a window of `grid`, may have fewer cells
    dry_mark: float | None = None  # the field's own, unless a real value could have that number
    # Is given the arrays of any arithmetic, as rows, and refuses any that may have a small mark.
    check_operands: Callable[[Any], None] = lambda rows: None


class When(NamedTuple):
    """`time` is NaN if the file has a place for it that was never written."""

    time: float | None = None
    units: str = ""
    calendar: str = ""  # by CF's names
    round_off: float = 0  # the distance to the next time that the file could have
    name: str = ""  # of what says so
    doubt: str = ""  # why the times that the file has cannot be read
    is_beside: bool = False  # and not along an axis, so it may be the run's start or length
    start: float = 0  # the part of `time` that the file gives apart
    lead: float | None = None  # in seconds, if `time` may be only when its forecast began
    stated_start: float = 0  # from which `time` counts if the run's earlier files do


class Step(NamedTuple):
    """`values` has a row for each id. So has what `centres` returns, unless that is None."""

    values: NDArray[Any]
    centres: Callable[[], NDArray[Any] | None] = lambda: None
    when: When = When()
    corners: Callable[[], Any] = lambda: None  # of all the cells, in any form
    landmarks: Callable[[], dict[str, Any]] = dict  # other coordinates that show where it is
    directions: dict[str, str] = {}  # in which the axes of a raster run
    placed_by: str = "the file's mesh"  # what the centres or the directions come from
    is_turned: bool = False  # from the order in which the file has it
    units: str = ""
    hints: tuple[str, ...] = ()  # units that it has if it measures what one of them does
    is_classes: bool = False  # the values are their numbers
    row: str = ""  # its name, if the array's rows are different quantities, and not steps
    rounding: float = 0  # the step between two values, if the file says that they are packed
    ids: Any = None  # of the rows, if they are only some of the study's cells and the file says


class Part(NamedTuple):
    """Something that a file refers to: a piece of the whole, or an array at `where` in a file."""

    file: Path
    is_piece: bool = False
    array: str | None = None  # unless it is a piece, or describes the mesh
    where: str = ""


class Output:
    """Whole steps in one file.

    `ids` names an array that holds each cell's or node's id. Otherwise they are in order.
    """

    def __init__(self, path: Path, ids: str = "") -> None:
        self.path = path
        self.ids = ids

    def steps(self, wanted: Wanted) -> Iterator[Step]:
        """Raises BadInput if the file cannot be read, or has no such array."""
        raise NotImplementedError

    def meshes(self, sought: Sought) -> Iterator[Mesh]:
        """Those that may be the study's, with their cells and nodes in the order of steps()."""
        raise NotImplementedError

    def step_size(self, name: str) -> int | None:
        """How many values a step of that array has, if the file says so without a mesh."""
        return None

    def results(self) -> list[str]:
        """The names of the arrays that are most likely the solver's results."""
        try:
            next(self.steps(Wanted("\n", 0)))
        except NoSuchArray as error:
            return [name for name in error.names if name != self.ids]
        return []

    def close(self) -> None:
        pass

    def never_wrote(self, wanted: Wanted) -> BadInput:
        return BadInput(
            f"{self.path} has room for '{wanted.name}', but none of its values was ever written."
            "\n  See why the solver stopped. It must write the array even if all is dry."
        )

    def lacks(self, wanted: Wanted, names: Iterable[str]) -> BadInput:
        names = sorted(set(names))
        listed = ", ".join(names[:40]) or "none"
        error = NoSuchArray(f"{self.path} has no array '{wanted.name}'. It has: {listed}.")
        error.names = names
        return error

    def misfit(self, wanted: Wanted, shape: tuple[int, ...]) -> BadInput:
        return BadInput(
            f"'{wanted.name}' in {self.path} has the shape {shape}, and the field needs "
            f"{wanted.cells} {'vectors' if wanted.vector else 'values'} for each step.\n"
            "  Every step must be on the study's mesh. Of a vector, send NAME[0] or |NAME|."
        )

    def rows_by_id(self, ids: Any, wanted: Wanted, values: Any) -> Any:
        """Picks a row of `values` for each id in turn. Rows that share an id must agree."""
        distinct, rows, inverse = np.unique(ids, return_index=True, return_inverse=True)
        is_partial = wanted.may_be_partial and len(distinct) < wanted.cells
        if len(ids) != len(values) or not (
            is_partial or np.array_equal(distinct, np.arange(len(distinct)))
        ):
            raise BadInput(f"the ids '{self.ids}' in {self.path} do not count up from 0.")
        if len(rows) == len(ids):
            return rows
        all_rows = np.ma.filled(values.astype(float), np.nan).reshape(len(ids), -1)
        sizes = np.unique(np.abs(all_rows[np.isfinite(all_rows)]))  # so a fill value counts once
        usual = sizes[(len(sizes) - 1) // 2] if len(sizes) else 0
        chosen = all_rows[rows[inverse]]
        agree = np.isclose(all_rows, chosen, _ROUND_OFF, _ROUND_OFF * usual, equal_nan=True)
        if not agree.all():
            row, column = np.argwhere(~agree)[0]
            raise BadInput(
                f"'{wanted.name}' in {self.path} is both {chosen[row, column]:g} and "
                f"{all_rows[row, column]:g} for the id {ids[row]}, and nothing says which is its "
                "owner's.\n  Leave halos out of the files, or mark them in vtkGhostType."
            )
        return rows
