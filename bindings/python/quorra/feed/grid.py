"""Finds which way an array's axes run, so that it can be turned as Quorra numbers a grid's cells:
x varies fastest, and each axis ascends."""

from __future__ import annotations

import dataclasses
import re
from typing import Any

import numpy as np

from quorra.feed.decoding import Variable
from quorra.feed.output import Wanted

# The names and the CF attributes by which an axis is known. Layers may be counted either way.
_ROLES = {
    "x": r"x|xc|geox|r?lon|longitude|easting|(projection_x|grid_longitude).*|degrees?_?e(ast)?",
    "y": r"y|yc|geoy|r?lat|latitude|northing|(projection_y|grid_latitude).*|degrees?_?n(orth)?",
    "z": r"z",
    "time": r"t|times?|\w+ +since .*",
    "layer": r"layers?|lev|levels?|depth|height|sigma",
}
_CLUES = "axis", "standard_name", "_CoordinateAxisType", "units"


def role_of(name: str, variable: Variable | None = None) -> str | None:
    for clue in [*(map(variable.text, _CLUES) if variable else ()), name]:
        for role, spellings in _ROLES.items():
            if re.fullmatch(spellings, clue.lower()):
                return role
    return None


@dataclasses.dataclass
class Dimension:
    name: str
    size: int
    role: str | None = None
    coordinates: Any = None
    units: str = ""
    is_guess: bool = False  # the coordinates only lie beside the array, so they give no centres

    @classmethod
    def of(cls, name: str, size: int, variable: Variable | None) -> Dimension:
        if not variable or variable.stored.shape != (size,):
            return cls(name, size, role_of(name))
        values = variable.read()
        numbers = np.ma.filled(values.astype(float), np.nan) if values.dtype.kind in "iuf" else None
        return cls(name, size, role_of(name, variable), numbers, variable.text("units"))


@dataclasses.dataclass
class Auxiliary:
    """A variable that an array names in its attribute `coordinates`."""

    role: str
    dimensions: list[str]
    values: Any
    in_degrees: bool


class Grid:
    """Of one step's `dimensions`, none of which has the size 1.

    `doubt` says why its order cannot be told, if it cannot.
    """

    def __init__(self, dimensions: list[Dimension], others: list[Auxiliary], wanted: Wanted):
        self.doubt = ""
        self._dimensions = dimensions
        self._wanted = wanted
        others = sorted(others, key=lambda one: one.in_degrees != bool(wanted.in_degrees))
        self._adopt(others)
        self._check_coordinates()
        roles = [one.role for one in dimensions]
        self._sorts = True  # the coordinates along each axis
        self._axes = list(range(len(dimensions)))  # from the slowest to the fastest
        if ("x" in roles and "y" in roles) or set(roles) <= {"x", "y", "z"}:
            self._axes.sort(key=lambda axis: "zyx".find(roles[axis] or "?"))
        self._points = None if self._placed("x") else self._points_in(others)
        shape = [dimensions[axis].size for axis in reversed(self._axes)]
        studys = [size for size in wanted.grid if size > 1]
        if len(shape) == len(studys) and shape != studys:
            self.doubt = f"with its fastest axis first it is {shape}, and the study's grid {studys}"
        if not studys and wanted.in_degrees is not None:
            self._follow_mesh()

    def turn(self, values: Any) -> Any:
        """Gives a row for each cell. The vectors' components, if any, are on the last axis."""
        values = values.reshape(*(one.size for one in self._dimensions), -1)
        for axis, one in enumerate(self._dimensions):
            if self._sorts and one.role in ("x", "y", "z") and one.coordinates is not None:
                values = values.take(np.argsort(one.coordinates), axis)
        rows = values.transpose(*self._axes, -1).reshape(self._wanted.cells, -1)
        return rows if self._wanted.vector else rows[:, 0]

    def centres(self) -> Any:
        if self._points is not None:
            return np.stack([self.turn(one).reshape(-1) for one in self._points], axis=1)
        dimensions = [self._dimensions[axis] for axis in self._axes]
        columns = []
        for role in "xyz":
            if not (placed := self._placed(role)) or placed.is_guess:
                break
            shape = [one.size if one is placed else 1 for one in dimensions]
            along = (np.sort(placed.coordinates) if self._sorts else placed.coordinates).reshape(
                shape
            )
            columns.append(np.broadcast_to(along, [one.size for one in dimensions]).ravel())
        return np.stack(columns, axis=1) if columns else None

    def _follow_mesh(self) -> None:
        """A mesh that is read from a file may have its cells just as the array has them."""
        if (centres := self.centres()) is None or not self._wanted.misfit(centres):
            return
        turned = self._axes
        self._axes, self._sorts = sorted(turned), False
        if self._wanted.misfit(self.centres()):
            self._axes, self._sorts = turned, True

    def _placed(self, role: str) -> Dimension | None:
        known = (one for one in self._dimensions if one.coordinates is not None)
        return next((one for one in known if one.role == role), None)

    def _adopt(self, others: list[Auxiliary]) -> None:
        """An auxiliary coordinate that alone varies along just one dimension is that one's own."""
        along: dict[str, list[tuple[Auxiliary, Any]]] = {}
        for other in others:
            for axis, name in enumerate(other.dimensions):
                lines = np.moveaxis(other.values, axis, -1).reshape(-1, other.values.shape[axis])
                if (lines == lines[0]).all():
                    along.setdefault(name, []).append((other, lines[0]))
        for one in self._dimensions if len(self._dimensions) > 1 else []:
            found = along.get(one.name, [])
            is_free = one.coordinates is None or one.role is None or _are_indices(one.coordinates)
            if is_free and len({other.role for other, _ in found}) == 1:
                one.role, one.coordinates = found[0][0].role, found[0][1]

    def _check_coordinates(self) -> None:
        unplaced = [one for one in self._dimensions if one.role not in ("x", "y", "z")]
        for one in self._dimensions:
            if one.role and sum(other.role == one.role for other in self._dimensions) > 1:
                self.doubt = f"it has two axes that are both {one.role}"
            if one.coordinates is None:
                continue
            if not np.isfinite(one.coordinates).all():
                self.doubt = f"its coordinate '{one.name}' lacks some values"
                one.coordinates = None
            elif any(one is other for other in unplaced) and not _are_indices(one.coordinates):
                if len(unplaced) > 1 or (np.diff(one.coordinates) <= 0).any():
                    self.doubt = f"nothing says which axis its coordinate '{one.name}' is"

    def _points_in(self, others: list[Auxiliary]) -> list[Any] | None:
        """The x and y of each cell of a curved or unstructured mesh, in the array's own shape."""
        names = [one.name for one in self._dimensions]
        whole = [one for one in others if sorted(one.dimensions) == sorted(names)]
        pair = [next((one for one in whole if one.role == role), None) for role in "xy"]
        if not (pair[0] and pair[1]):
            return None
        x, y = (one.values.transpose([*map(one.dimensions.index, names)]) for one in pair if one)
        in_studys_units = self._wanted.in_degrees in (None, pair[0].in_degrees)
        if in_studys_units and np.isfinite([x, y]).all():
            return [x, y]
        if self._wanted.grid and len(names) == 2:
            slow, fast = self._axes
            if not np.nansum(np.diff(x, axis=fast)) > 0 < np.nansum(np.diff(y, axis=slow)):
                self.doubt = "its rows do not run from west to east, and from south to north"
        return None


def _are_indices(coordinates: Any) -> bool:
    return coordinates[0] in (0, 1) and (np.diff(coordinates) == 1).all()
