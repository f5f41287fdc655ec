"""Matches the reference system of a user's layer or raster to the mesh's."""

from __future__ import annotations

import bisect
import contextlib
from typing import Any

import numpy as np

from quorra.errors import BadInput

_COARSEST_METRES = 1024
_POINTS_TRIED = 64


def may_be_degrees(points: Any) -> bool:
    return not (np.abs(points) > [720, 91]).any()


def _transformation(source: Any, target: Any, metres: int | None = None) -> Any:
    """None unless PROJ knows a way that is accurate, and to within so many metres."""
    from osgeo import osr

    options = osr.CoordinateTransformationOptions()
    options.SetBallparkAllowed(False)  # which could be a hundred metres off
    if metres is not None:
        options.SetDesiredAccuracy(metres or 1e-3)
    with contextlib.suppress(RuntimeError, TypeError):
        found = osr.CoordinateTransformation(source, target, options)
        return found if found is not None and found.this else None
    return None


def _stated_accuracy(source: Any, target: Any, points: Any) -> int:
    """In whole metres. PROJ chooses a way for each point, and GDAL does not say which. So this
    finds the least accuracy that can be asked for without moving them."""
    some = points[:: len(points) // _POINTS_TRIED + 1]

    def moved(metres: int | None) -> Any:
        way, result = _transformation(source, target, metres), np.full(some.shape, np.inf)
        for index, point in enumerate(some.tolist() if way else ()):
            with contextlib.suppress(RuntimeError):
                result[index] = way.TransformPoint(*point)[:2]
        return result

    right = moved(None)
    known = np.isfinite(right)

    def is_enough(metres: int) -> bool:
        return np.allclose(moved(metres)[known], right[known], rtol=1e-10, atol=1e-9)

    if is_enough(0):
        return 0
    return bisect.bisect_left(range(_COARSEST_METRES), True, key=is_enough)


class MeshSystem:
    def __init__(self, wkt: str, units: str) -> None:
        self.wkt, self.in_degrees = wkt, units.startswith("degree")
        self.notes: list[str] = []

    def transformation(self, theirs: Any, file: str, points: Any, inward: bool) -> Any:
        """For `points`: from the file's system to the mesh's if `inward`, or else back. None if
        they are one."""
        from osgeo import osr

        if theirs is None or theirs.IsLocal() or theirs.GetName().startswith("Undefined"):
            return None
        if not self.wkt:
            if bool(theirs.IsGeographic()) == self.in_degrees:
                self.notes.append(f"The mesh has no crs, and is taken to be in that of {file}.")
                return None
            raise BadInput(
                f"it is in {theirs.GetName()}, and the study's mesh has no crs to turn that into. "
                "Give [mesh] its crs, or give the file in the mesh's own coordinates"
            )
        ours, theirs = osr.SpatialReference(self.wkt), theirs.Clone()
        for system in ours, theirs:
            system.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
        if ours.IsSame(theirs):
            return None
        source, target = (theirs, ours) if inward else (ours, theirs)
        if (found := _transformation(source, target)) is None:
            raise BadInput(
                f"it is in {theirs.GetName()}, and no accurate way is known from that to the "
                f"mesh's {ours.GetName()}. Reproject it in a GIS"
            )
        self.notes.append(
            f"{file} is in {theirs.GetName()}, and was matched to the mesh's {ours.GetName()}."
        )
        if metres := _stated_accuracy(source, target, points):
            off = f"{metres} m" if metres < _COARSEST_METRES else "an unknown distance"
            self.notes.append(f"That change of datum may be {off} off.")
        return found
