"""Longitudes, which mean the same after a whole turn, and say little near a pole."""

from __future__ import annotations

from typing import Any, Callable

import numpy as np

_POLAR = 60  # degrees of latitude
_LONG_STEP = 45  # degrees of longitude, between neighbours that must then be near a pole


def shorter_way(degrees: Any) -> Any:
    """The same difference of longitudes, between -180 and 180."""
    return degrees - 360 * np.round(degrees / 360)


def has_pole(places: Any) -> bool:
    """Of a grid's [row, column, longitude or latitude], unless it follows the meridians."""
    x, y = places[..., 0], places[..., 1]
    if (x == x[:1]).all() or (x == x[:, :1]).all():
        return False
    steps = (
        abs(shorter_way(np.diff(it))) * (abs(at[:, 1:]) > _POLAR) for it, at in ((x, y), (x.T, y.T))
    )
    return any((one > _LONG_STEP).any() for one in steps)


def joined(places: Any) -> Any:
    """The same grid with no jump in its longitudes: 179, -179 becomes 179, 181."""
    given = places[..., 0]
    x = np.unwrap(np.unwrap(given, period=360, axis=0), period=360, axis=1)
    if np.array_equal(x, given):
        return places
    x += 360 * (int(x.min() < -180) - int(x.max() > 360))
    return np.dstack([x, places[..., 1:]])


def on_sphere(change: Callable[[Any], Any], places: Any) -> Any:
    """Applies a linear `change` to them as points in space, where a pole is like any place."""
    east, north = np.radians(places[..., 0]), np.radians(places[..., 1])
    points = np.cos(north) * np.cos(east), np.cos(north) * np.sin(east), np.sin(north)
    x, y, z = np.moveaxis(change(np.stack(points, -1)), -1, 0)
    return np.degrees(np.stack([np.arctan2(y, x), np.arctan2(z, np.hypot(x, y))], -1))


class Longitudes:
    """Those of a study's mesh file, as src/cli/feed.cpp gives them, with `misfit` for its check.

    That check has a cell's longitude as the mean of its corners', which is far off if the seam
    runs through the cell. It then allows so much that other faults would pass.
    """

    def __init__(self, table: Any, misfit: Callable[[Any], str]) -> None:
        self._means, self._true, self._widths = table[:, 0], table[:, 3], table[:, 4]
        self._is_torn = not np.array_equal(self._means, self._true)
        self._misfit = misfit

    def as_studys(self, centres: Any) -> Any:
        """The same places, with their longitudes as the check needs them."""
        if not self._misfit(centres):
            return centres
        return np.column_stack([self._means + self._offsets(centres), centres[:, 1:]])

    def misfit(self, centres: Any) -> str:
        if self._is_torn and self._widths.any():
            apart = np.linalg.norm(self._offsets(centres))
            if apart > np.linalg.norm(self._widths) / 2:
                return (
                    f"its mesh is not the study's: its cells lie about "
                    f"{apart / len(centres) ** 0.5:.2g} degrees of longitude from those of [mesh]"
                )
        return self._misfit(centres) and self._misfit(self.as_studys(centres))

    def _offsets(self, centres: Any) -> Any:
        """A reader may have taken the mean of the corners too."""
        one, other = (shorter_way(centres[:, 0] - it) for it in (self._true, self._means))
        return np.where(abs(one) <= abs(other), one, other)
