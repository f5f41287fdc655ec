"""Which of the study's cells a file has, if its field has `outside` and it has only some."""

from __future__ import annotations

import math
from pathlib import Path
from typing import Any

import numpy as np

from quorra.errors import BadInput
from quorra.feed.grid import single_round_off
from quorra.feed.output import Step, no_cells_in

_MOST_OFFSET = 0.1  # of a cell's width, between a window's centres and the grid's
_MOST_ROUND_OFF = 0.25  # likewise, beyond which a coordinate no longer says which cell is meant


class Footprint:
    """That of one field in one run. `field` is what src/cli/feed.cpp says of the field.

    Attributes:
        ids: the id of each value in a step; None before the first, or if the run has every cell.
    """

    def __init__(self, name: str, field: dict[str, Any]) -> None:
        self.ids: Any = None
        self._name, self._field = name, field
        self._has_begun = False
        self._placed_by: object = None  # the function that last gave a window's centres

    def check(self, path: Path, step: Step) -> None:
        """Call for each array of each step. Raises BadInput unless all have the same cells."""
        if len(step.values) == self._field["cells"]:
            ids: Any = None
        elif step.ids is not None:
            ids = self._listed(path, step.ids)
        elif step.centres is self._placed_by:
            return
        else:
            ids, self._placed_by = self._of_window(path, self.on_grid(step.centres())), step.centres
        if self._has_begun and not np.array_equal(ids, self.ids):
            raise BadInput(
                f"{path} has other cells of '{self._name}' than the arrays before it, or another "
                "order.\n  A run has one footprint. Write all the cells that it ever reaches, in "
                "every step."
            )
        self.ids, self._has_begun = ids, True

    def on_grid(self, centres: Any) -> Any:
        """With the longitudes that the study's grid has, since those that differ by 360 are one."""
        if centres is None or not (self._field.get("in_degrees") and "grid" in self._field):
            return centres
        west = self._field["first_centre"][0] - self._field["spacing"][0] / 2
        return np.c_[centres[:, 0] - 360 * ((centres[:, 0] - west) // 360), centres[:, 1:]]

    def _listed(self, path: Path, given: Any) -> Any:
        ids, cells = np.ma.filled(np.ma.asarray(given, float), np.nan).ravel(), self._field["cells"]
        if not ids.size:
            raise no_cells_in(path)
        if np.asarray(given).dtype == np.float32 and ids.max() >= 2**24:
            raise BadInput(f"the ids in {path} are too large for float32.\n  Write integers.")
        if not ((ids >= 0) & (ids < cells) & (ids == np.floor(ids))).all():
            raise BadInput(f"the ids in {path} are not all whole numbers from 0 to {cells - 1}.")
        if len(np.unique(ids)) < len(ids):
            raise BadInput(f"{path} has an id twice.\n  Leave halos out of the files.")
        return ids.astype(np.int64)

    def _of_window(self, path: Path, centres: Any) -> Any:
        shape = self._field["grid"]
        if centres is None or centres.shape[1] < len(shape) or not len(centres):
            raise BadInput(
                f"{path} has only some of the study's cells, and does not say where they are.\n  "
                "Give it coordinates in the mesh's units, or name an array of ids with --ids."
            )
        at = (centres[:, : len(shape)] - self._field["first_centre"]) / self._field["spacing"]
        nearest = np.round(at)
        rounded = single_round_off(centres[:, : len(shape)]) / self._field["spacing"]
        allowed = _MOST_OFFSET + np.minimum(rounded, _MOST_ROUND_OFF)
        if ((np.abs(at - nearest) <= allowed) & (nearest >= 0) & (nearest < shape)).all():
            ids = np.ravel_multi_index(tuple(nearest.astype(np.int64).T), shape, order="F")
            if len(np.unique(ids)) == len(ids) == math.prod(np.ptp(nearest, axis=0) + 1):
                return ids
        raise BadInput(
            f"{path} is no window of the study's grid: its cells have another size, lie between "
            "the study's, or go beyond its edge.\n  Write a rectangle of the study's own cells, "
            "with the coordinates of their centres."
        )
