"""Finds which way an array's axes run, so that it can be turned as Quorra numbers a grid's cells:
x varies fastest, and each axis ascends."""

from __future__ import annotations

import dataclasses
import re
from typing import Any

import numpy as np

from quorra.errors import BadInput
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
_MOST = 0.9  # of the steps from a cell to its neighbour, on a mesh that may be curved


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
    calendar: str = ""
    is_comparable: bool = True  # with the study's mesh, which may not be in degrees as these are
    unwrapped: Any = None  # longitudes that go on past 180 or 360, where the coordinates jump back

    @classmethod
    def of(cls, name: str, size: int, variable: Variable | None) -> Dimension:
        if not variable or variable.size != size or size not in (1, *variable.stored.shape):
            return cls(name, size, role_of(name))
        values = variable.read().reshape(size)
        numbers = np.ma.filled(values.astype(float), np.nan) if values.dtype.kind in "iuf" else None
        units, calendar = variable.text("units"), variable.text("calendar")
        return cls(name, size, role_of(name, variable), numbers, units, calendar)

    def keys(self) -> Any:
        """What it is sorted by."""
        return self.coordinates if self.unwrapped is None else self.unwrapped


@dataclasses.dataclass
class Auxiliary:
    """The x or the y of an array's cells, which varies along these `axes` of one step."""

    role: str
    axes: list[int]
    values: Any
    in_degrees: bool | None  # or None, if it could be either
    is_guessed: bool = False  # it may be another grid's, or belong to another axis


class Grid:
    """Of one step's `dimensions`, none of which has the size 1.

    `doubt` says why its order cannot be told, if it cannot. It is then left as it is.
    """

    def __init__(self, dimensions: list[Dimension], others: list[Auxiliary], wanted: Wanted):
        self.doubt = ""
        self._dimensions = dimensions
        self._wanted = wanted
        self._may_turn_by_guess = False
        unlike = not wanted.in_degrees
        others = sorted(others, key=lambda one: one.in_degrees is unlike)
        self._adopt(others)
        self._check_coordinates()
        roles = [one.role for one in dimensions]
        self._sorts = True  # the coordinates along each axis
        self._axes = list(range(len(dimensions)))  # from the slowest to the fastest
        if ("x" in roles and "y" in roles) or set(roles) <= {"x", "y", "z"}:
            self._axes.sort(key=lambda axis: "zyx".find(roles[axis] or "?"))
        self._points = self._points_in(others) if self._axis_of("x") is None else None
        if not self.doubt and (axis := self._axis_of("x")) is not None:
            self._read_longitudes(dimensions[axis])
        shape = [dimensions[axis].size for axis in reversed(self._axes)]
        studys = [size for size in wanted.grid if size > 1]
        if len(shape) == len(studys) and shape != studys:
            self.doubt = f"with its fastest axis first it is {shape}, and the study's grid {studys}"
        if not (self.doubt or studys) and wanted.in_degrees is not None:
            self._follow_mesh()
        if not self.doubt and self._may_turn_by_guess:
            self._check_guess()
        if self.doubt:
            self._axes, self._sorts = sorted(self._axes), False

    def turn(self, values: Any) -> Any:
        """Gives a row for each cell. The vectors' components, if any, are on the last axis."""
        rows = self._turned(values.reshape(*self._shape(), -1))
        return rows if self._wanted.vector else rows[:, 0]

    def centres(self) -> Any:
        placed = [one for one in self._dimensions if one.role in ("x", "y")]
        return self._positions() if all(one.is_comparable for one in placed) else None

    def directions(self) -> dict[str, str]:
        """Of its axes once it is turned, from the slowest, as far as their coordinates say."""
        found = {}
        for one in () if self.doubt else (self._dimensions[axis] for axis in self._axes):
            if one.role in ("x", "y", "z") and (keys := one.keys()) is not None:
                if self._sorts or _is_monotonic(keys):
                    found[one.role] = "rising" if self._sorts or keys[0] < keys[-1] else "falling"
        return found

    def _shape(self) -> list[int]:
        return [one.size for one in self._dimensions]

    def _turned(self, values: Any) -> Any:
        for axis, one in enumerate(self._dimensions):
            if self._sorts and one.role in ("x", "y", "z") and one.coordinates is not None:
                values = values.take(np.argsort(one.keys(), kind="stable"), axis)
        return values.transpose(*self._axes, -1).reshape(self._wanted.cells, -1)

    def _spread(self, values: Any, axes: list[int]) -> Any:
        """What varies along those axes, in the array's own shape."""
        shape = [size if axis in axes else 1 for axis, size in enumerate(self._shape())]
        return np.broadcast_to(values.transpose(np.argsort(axes)).reshape(shape), self._shape())

    def _positions(self) -> Any:
        columns = list(self._points or [])
        for role in "" if columns else "xyz":
            if (axis := self._axis_of(role)) is None:
                break
            columns.append(self._spread(self._dimensions[axis].coordinates, [axis]))
        return self._turned(np.stack(columns, axis=-1)) if columns else None

    def _is_in_order(self) -> bool:
        ids = np.arange(self._wanted.cells).reshape(*self._shape(), 1)
        return np.array_equal(self._turned(ids), ids.reshape(-1, 1))

    def _read_longitudes(self, x: Dimension) -> None:
        """They mean the same after a whole turn, so the study's mesh says where the rows begin."""
        given = x.coordinates
        may_be = not x.units and ("lon" in x.name.lower() or not _is_monotonic(given))
        if not (180 < np.ptp(given) <= 360 and ("degree" in x.units.lower() or may_be)):
            return
        unwrapped = np.unwrap(given, period=360)
        if not _is_monotonic(unwrapped):
            return
        readings = [given, given % 360, (given + 180) % 360 - 180, 180 - (180 - given) % 360]
        readings += [unwrapped + turn for turn in (0, -360, 360)]
        for x.coordinates in readings if self._wanted.in_degrees is not None else ():
            if (centres := self.centres()) is not None and not self._wanted.misfit(centres):
                return
        x.coordinates, x.unwrapped = given, unwrapped
        is_global = np.ptp(unwrapped) + 1.5 * abs(np.diff(unwrapped)).max() > 360
        is_in_file = self._wanted.in_degrees is not None and not self._wanted.grid
        if is_global and not (is_in_file or _is_monotonic(given)):
            self.doubt = "its longitudes go round the world, and begin again on the way"

    def _check_guess(self) -> None:
        """Guessed coordinates turn an array only if the study's mesh agrees."""
        centres = None if self._wanted.in_degrees is None else self.centres()
        if not self._is_in_order() and (centres is None or self._wanted.misfit(centres)):
            self.doubt = "the x and y that would turn it may be its edges, or another grid's"

    def _follow_mesh(self) -> None:
        """A mesh that is read from a file may have its cells just as the array has them."""
        choices = (self._axes, True), (sorted(self._axes), False)
        if self._is_in_order():
            return
        is_checked = not self._wanted.any_mesh and self.centres() is not None
        for self._axes, self._sorts in choices:
            if not self._wanted.misfit(self.centres()) if is_checked else self._runs_as_mesh():
                return
        self._axes, self._sorts = choices[0]
        if is_checked:
            return  # the run is refused for its mesh
        if not self._wanted.any_mesh:
            raise BadInput(
                f"the coordinates of '{self._wanted.name}' cannot be compared with the study's "
                "mesh, so the order of its cells is in doubt.\n  Give it an x and a y in that "
                "mesh's units. Or add --any-mesh, to go by their directions alone."
            )
        raise BadInput(
            f"the study's mesh has its cells neither as '{self._wanted.name}' has them, nor with x "
            "fastest and every axis rising.\n  Give mesh.file one of those orders."
        )

    def _runs_as_mesh(self) -> bool:
        """Whether each axis goes the way that the mesh's does, whatever their lengths."""
        if (positions := self._wanted.positions) is None:
            return False
        mesh = positions.reshape(*(self._shape()[axis] for axis in self._axes), -1)
        for at, one in enumerate(self._dimensions[axis] for axis in self._axes):
            if one.role not in ("x", "y", "z"):
                continue
            own = np.arange(one.size) if one.coordinates is None else one.keys()
            lines = np.moveaxis(mesh[..., "xyz".index(one.role)], at, -1)
            ways = _steps(lines, self._wanted.in_degrees and one.role == "x")
            ways = ways * np.diff(np.sort(own) if self._sorts else own)
            if np.mean(ways > 0) < _MOST and (one.role != "z" or ways.any()):
                return False
        return True

    def _axis_of(self, role: str) -> int | None:
        known = (at for at, one in enumerate(self._dimensions) if one.coordinates is not None)
        return next((at for at in known if self._dimensions[at].role == role), None)

    def _is_comparable(self, other: Auxiliary) -> bool:
        return other.in_degrees is None or self._wanted.in_degrees in (None, other.in_degrees)

    def _adopt(self, others: list[Auxiliary]) -> None:
        """An auxiliary coordinate that alone varies along just one dimension is that one's own."""
        along: dict[int, list[tuple[Auxiliary, Any]]] = {}
        for other in others:
            for at, axis in enumerate(other.axes):
                lines = np.moveaxis(other.values, at, -1).reshape(-1, other.values.shape[at])
                if (lines == lines[0]).all():
                    along.setdefault(axis, []).append((other, lines[0]))
        sole = {
            at: found[0] for at, found in along.items() if len({one.role for one, _ in found}) == 1
        }
        roles = {one.role for one in self._dimensions} | {one.role for one, _ in sole.values()}
        is_grid = len(roles & {"x", "y", "z"}) > 1
        for axis, (other, line) in sole.items() if len(self._dimensions) > 1 else ():
            one, steps = self._dimensions[axis], np.diff(line)
            is_free = one.coordinates is None or one.role is None or _are_indices(one.coordinates)
            # An x alone may be a chainage along a river's branches, which is no reason to sort.
            may_fall = other.role == "y" or self._wanted.in_degrees is not None
            if is_free and (is_grid or (steps > 0).all() or (may_fall and (steps < 0).all())):
                self._may_turn_by_guess |= other.is_guessed and not (one.role and (steps > 0).all())
                one.role, one.coordinates = other.role, line
                one.is_comparable = self._is_comparable(other)
                one.units = {True: "degrees", False: "length", None: ""}[other.in_degrees]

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
            elif one.role in ("x", "y", "z") and (np.diff(one.coordinates) < 0).any():
                if len(np.unique(one.coordinates)) < one.size:
                    self.doubt = f"its coordinate along {one.role} has a value twice"

    def _points_in(self, others: list[Auxiliary]) -> list[Any] | None:
        """The x and y of each cell of a curved or unstructured mesh, in the array's own shape."""
        pair = [next((one for one in others if one.role == role), None) for role in "xy"]
        if not (pair[0] and (pair[1] or len(self._dimensions) == 1)):
            return None
        points = [self._spread(one.values, one.axes) for one in pair if one]
        if self._is_comparable(pair[0]) and np.isfinite(points).all():
            return points
        if self._wanted.grid and len(self._dimensions) == 2:
            x, y = points
            slow, fast = self._axes
            eastward = _steps(np.moveaxis(x, fast, -1), pair[0].in_degrees)
            if not np.nansum(eastward) > 0 < np.nansum(np.diff(y, axis=slow)):
                self.doubt = "its rows do not run from west to east, and from south to north"
        return None


def _steps(lines: Any, are_longitudes: bool | None) -> Any:
    """Along the last axis, by the shorter way round the world."""
    return (np.diff(lines) + 180) % 360 - 180 if are_longitudes else np.diff(lines)


def _is_monotonic(coordinates: Any) -> bool:
    return bool((np.diff(coordinates) > 0).all() or (np.diff(coordinates) < 0).all())


def _are_indices(coordinates: Any) -> bool:
    return coordinates[0] in (0, 1) and (np.diff(coordinates) == 1).all()
