"""Turns an array as Quorra numbers a grid's cells: x varies fastest, and each axis ascends."""

from __future__ import annotations

import dataclasses
from typing import Any, NamedTuple

import numpy as np

from quorra.errors import BadInput
from quorra.feed.decoding import Variable
from quorra.feed.output import Wanted

_MOST = 0.9  # of the steps from a cell to its neighbour, on a mesh that may be curved


class Dimension(NamedTuple):
    name: str
    size: int
    role: str | None = None
    variable: Variable | None = None  # its own coordinate


@dataclasses.dataclass
class Coordinate:
    """`values` has the axes of one step, with the size 1 along those where it does not vary."""

    name: str
    values: Any
    in_degrees: bool | None = None  # or None, if it could be either
    is_own: bool = False  # a dimension's
    is_guessed: bool = False  # it may be another grid's, or belong to another axis
    moves: bool = False  # from step to step

    def axis(self) -> int | None:
        """The only one along which it varies."""
        axes = np.flatnonzero(np.array(self.values.shape) > 1)
        return int(axes[0]) if len(axes) == 1 else None


class Grid:
    """Of one step's `dimensions`, none of which has the size 1, and its x, y and z as `found`.

    `doubt` says why its order cannot be told, if it cannot. It is then left as it is.
    """

    def __init__(self, dimensions: list[Dimension], found: dict[str, Coordinate], wanted: Wanted):
        self._shape = [one.size for one in dimensions]
        self._found, self._wanted = found, wanted
        self._roles = roles = [one.role for one in dimensions]
        self._keys: dict[int, Any] = {}  # by which an axis is sorted
        for role, axis in self._lines().items():
            roles[axis], self._keys[axis] = role, found[role].values.ravel()
        self._sorts = True
        self._axes = list(range(len(roles)))  # from the slowest to the fastest
        if ("x" in roles and "y" in roles) or set(roles) <= {"x", "y", "z"}:
            self._axes.sort(key=lambda axis: "zyx".find(roles[axis] or "?"))
        self._is_comparable = "x" in found
        self.doubt = (
            self._doubt_of_axes(dimensions)
            or self._compare_by_direction()
            or self._read_longitudes()
            or self._follow_mesh()
            or self._doubt_of_guess()
        )
        if self.doubt:
            self._axes, self._sorts = sorted(self._axes), False

    def turn(self, values: Any) -> Any:
        """Gives a row for each cell. The vectors' components, if any, are on the last axis."""
        rows = self._turned(values.reshape(*self._shape, -1))
        return rows if self._wanted.vector else rows[:, 0]

    def centres(self) -> Any:
        if not self._is_comparable:
            return None
        roles = "x" if "y" not in self._found else "xy" if "z" not in self._found else "xyz"
        columns = [np.broadcast_to(self._found[role].values, self._shape) for role in roles]
        return self._turned(np.stack(columns, axis=-1))

    def is_centre(self, one: Coordinate) -> bool:
        """Whether centres() has it."""
        return self._is_comparable and any(one is self._found.get(role) for role in "xy")

    def column(self, one: Coordinate) -> Any:
        """Its value for each cell, in a row of its own."""
        return self._turned(np.broadcast_to(one.values, self._shape)[..., None])

    def shape(self) -> list[int]:
        """Once it is turned."""
        return [self._shape[axis] for axis in self._axes]

    def directions(self) -> dict[str, str]:
        """Of its axes once it is turned, from the slowest, as far as their coordinates say."""
        return {
            str(self._roles[axis]): "rising" if self._sorts or keys[0] < keys[-1] else "falling"
            for axis in (() if self.doubt else self._axes)
            if (keys := self._keys.get(axis)) is not None and (self._sorts or is_monotonic(keys))
        }

    def _turned(self, values: Any) -> Any:
        for axis, keys in self._keys.items() if self._sorts else ():
            if (np.diff(keys) < 0).any():
                values = values.take(np.argsort(keys, kind="stable"), axis)
        return values.transpose(*self._axes, -1).reshape(self._wanted.cells, -1)

    def is_in_order(self) -> bool:
        falls = any((np.diff(keys) < 0).any() for keys in self._keys.values())
        return self._axes == sorted(self._axes) and not (self._sorts and falls)

    def _fits_mesh(self) -> bool:
        has_both = self._is_comparable and self._wanted.in_degrees is not None
        return has_both and not self._wanted.misfit(self.centres())

    def _lines(self) -> dict[str, int]:
        """The coordinates that each have an axis to themselves."""
        along = {role: one.axis() for role, one in self._found.items()}
        alone = {role for role, axis in along.items() if [*along.values()].count(axis) == 1}
        placed = {*self._roles, *(role for role in alone if along[role] is not None)}
        is_grid, lines = len(placed & {"x", "y", "z"}) > 1, {}
        for role, one in self._found.items():
            # An x alone may be a chainage along a river's branches, which is no reason to sort.
            steps = np.diff(one.values.ravel())
            may_fall = role == "y" or self._wanted.in_degrees is not None
            sorts = is_grid or (steps > 0).all() or (may_fall and (steps < 0).all())
            is_line = one.is_own or (role in alone and len(self._shape) > 1 and sorts)
            if is_line and (axis := along[role]) is not None:
                lines[role] = axis
        return lines

    def _doubt_of_axes(self, dimensions: list[Dimension]) -> str:
        unplaced = [at for at, role in enumerate(self._roles) if role not in ("x", "y", "z")]
        for axis, (one, role) in enumerate(zip(dimensions, self._roles)):
            if role and self._roles.count(role) > 1:
                return f"it has two axes that are both {role}"
            if (keys := self._keys.get(axis, one.variable and one.variable.numbers())) is None:
                continue
            if not np.isfinite(keys := keys.ravel()).all():
                return f"its coordinate '{one.name}' lacks some values"
            if axis in unplaced and not are_indices(keys):
                if len(unplaced) > 1 or (np.diff(keys) <= 0).any():
                    return f"nothing says which axis its coordinate '{one.name}' is"
            elif (np.diff(keys) < 0).any() and len(np.unique(keys)) < one.size:
                return f"its coordinate along {role} has a value twice"
        shape = [self._shape[axis] for axis in reversed(self._axes)]
        studys = [size for size in self._wanted.grid if size > 1]
        if len(shape) == len(studys) and shape != studys:
            return f"with its fastest axis first it is {shape}, and the study's grid {studys}"
        return ""

    def _compare_by_direction(self) -> str:
        """That is enough to fix the order of a grid, if its coordinates are in other units."""
        pair = [self._found[role] for role in "xy" if role in self._found]
        has_gaps = not all(np.isfinite(one.values).all() for one in pair)
        kinds = {one.in_degrees for one in pair if not one.is_own}
        is_unlike = self._wanted.in_degrees is not None and (not self._wanted.in_degrees) in kinds
        if not (has_gaps or is_unlike):
            return ""
        if len(self._shape) < 2 or not self._wanted.grid:
            return "some of its cells have no x or y" * has_gaps
        self._is_comparable = False
        for role, axis in zip("xy", self._axes[::-1]):
            if role in self._found and role not in map(self._roles.__getitem__, self._keys):
                one = self._found[role]
                lines = np.moveaxis(one.values, axis, -1)
                if not np.nansum(_steps(lines, one.in_degrees and role == "x")) > 0:
                    return "its rows do not run from west to east, and from south to north"
        return ""

    def _read_longitudes(self) -> str:
        """They mean the same after a whole turn, so the study's mesh says where the rows begin."""
        if "x" not in self._found or (axis := (x := self._found["x"]).axis()) not in self._keys:
            return ""
        given = x.values.ravel()
        may_be = x.in_degrees or (x.in_degrees is None and not is_monotonic(given))
        unwrapped = np.unwrap(given, period=360)
        if axis is None or not (may_be and 180 < np.ptp(given) <= 360 and is_monotonic(unwrapped)):
            return ""
        readings = [given, given % 360, (given + 180) % 360 - 180, 180 - (180 - given) % 360]
        for self._keys[axis] in readings + [unwrapped + turn for turn in (0, -360, 360)]:
            x.values = self._keys[axis].reshape(x.values.shape)
            if self._fits_mesh():
                return ""
        x.values, self._keys[axis] = given.reshape(x.values.shape), unwrapped
        is_global = np.ptp(unwrapped) + 1.5 * abs(np.diff(unwrapped)).max() > 360
        if is_global and not (self._has_mesh_file() or is_monotonic(given)):
            return "its longitudes go round the world, and begin again on the way"
        return ""

    def _has_mesh_file(self) -> bool:
        return self._wanted.in_degrees is not None and not self._wanted.grid

    def _doubt_of_guess(self) -> str:
        """Guessed coordinates turn an array only if the study's mesh agrees."""
        if any(one.is_guessed for one in self._found.values()):
            if not (self.is_in_order() or self._fits_mesh()):
                return "the x and y that would turn it may be its edges, or another grid's"
        return ""

    def _follow_mesh(self) -> str:
        """A mesh that is read from a file may have its cells just as the array has them."""
        if not self._has_mesh_file():
            return ""
        if (self._found or not self.is_in_order()) and not (
            self._is_comparable or self._wanted.any_mesh
        ):
            return "it has no x to compare with the study's mesh"
        if self.is_in_order():
            return ""
        choices = (self._axes, True), (sorted(self._axes), False)
        for self._axes, self._sorts in choices:
            if self._runs_as_mesh() if self._wanted.any_mesh else self._fits_mesh():
                return ""
        self._axes, self._sorts = choices[0]
        if self._wanted.any_mesh:
            raise BadInput(
                f"the study's mesh has its cells neither as '{self._wanted.name}' has them, nor "
                "with x fastest and every axis rising.\n  Give mesh.file one of those orders."
            )
        return ""  # the run is refused for its centres

    def _runs_as_mesh(self) -> bool:
        """Whether each axis goes the way that the mesh's does, whatever their lengths."""
        if (positions := self._wanted.positions) is None:
            return False
        mesh = positions.reshape(*(self._shape[axis] for axis in self._axes), -1)
        for at, axis in enumerate(self._axes):
            if (role := self._roles[axis]) not in ("x", "y", "z"):
                continue
            own = self._keys.get(axis, np.arange(self._shape[axis]))
            lines = np.moveaxis(mesh[..., "xyz".index(role)], at, -1)
            ways = _steps(lines, self._wanted.in_degrees and role == "x")
            ways = ways * np.diff(np.sort(own) if self._sorts else own)
            if np.mean(ways > 0) < _MOST and (role != "z" or ways.any()):
                return False
        return True


def _steps(lines: Any, are_longitudes: bool | None) -> Any:
    """Along the last axis, by the shorter way round the world."""
    return (np.diff(lines) + 180) % 360 - 180 if are_longitudes else np.diff(lines)


def is_monotonic(coordinates: Any) -> bool:
    return bool((np.diff(coordinates) > 0).all() or (np.diff(coordinates) < 0).all())


def single_round_off(centres: Any) -> Any:
    """For each column, the most that single precision may have moved it, if it could be that."""
    is_single = (centres == centres.astype("f4")).all(0)
    return np.spacing(np.abs(centres).max(0).astype("f4")) / 2 * is_single


def are_indices(coordinates: Any) -> bool:
    return coordinates[0] in (0, 1) and (np.diff(coordinates) == 1).all()
