"""Whether the steps and the fields of one run agree about where the cells are, and when."""

from __future__ import annotations

import itertools
import re
from typing import Any

import numpy as np

from quorra.errors import BadInput
from quorra.feed.output import Step

_SECONDS = {"s|secs?|seconds?": 1, "mins?|minutes?": 60, "h|hrs?|hours?": 3600, "d|days?": 86400}
# Of an interval. A solver that chooses its own time steps writes at the first after each time.
_MOST_LATENESS = 0.5


def _distances(one: Any, other: Any) -> tuple[float, float, Any]:
    """Between cells with the same id, and between the sorted coordinates; and the extent."""
    axes = min(one.shape[1], other.shape[1])
    one, other = (np.asarray(centres[:, :axes], float) for centres in (one, other))
    if np.array_equal(one, other):
        return 0, 0, np.zeros(axes)
    apart, sorted_apart = one - other, np.sort(one, axis=0) - np.sort(other, axis=0)
    norms = (float(np.linalg.norm(each) / len(one) ** 0.5) for each in (apart, sorted_apart))
    return next(norms), next(norms), np.ptp(one, axis=0)


def is_renumbered(first: Any, later: Any) -> bool:
    """Whether they are the very same centres in another order. A mesh that has moved is not."""
    apart, sorted_apart, extent = _distances(first, later)
    return apart > 1000 * sorted_apart and sorted_apart <= 1e-6 * extent.max() < apart / 10


def are_ordered_unlike(one: Any, other: Any) -> bool:
    """The same for two kinds of file, which may each have its own idea of a cell's centre."""
    apart, sorted_apart, extent = _distances(one, other)
    width = extent.max() / len(one) ** (1 / max(np.count_nonzero(extent), 1))
    return apart > max(width, 4 * sorted_apart)


def _seconds_in(units: str) -> int | None:
    word = re.split(" since | after ", units.lower())[0].strip()
    return next((size for names, size in _SECONDS.items() if re.fullmatch(names, word)), None)


class Times:
    """Those that a field's files give to the steps that are sent. `time` is the study's, if any.

    A file may count from any moment, so only the intervals are compared with the study's.
    """

    def __init__(self, files: str, field: str, steps: int, time: dict[str, Any] | None) -> None:
        self._files, self._field = files, field
        self._units = time["units"] if time else ""
        self._studys = time and (time["times"] or time["start"] + time["step"] * np.arange(steps))
        self._found: list[tuple[float | None, str]] = []

    def add(self, step: Step) -> None:
        self._found.append((step.time, step.time_units))

    def check(self, only_last: bool) -> None:
        # Each file may count from a date of its own.
        groups = [list(group) for _, group in itertools.groupby(self._found, lambda one: one[1])]
        for group in groups:
            times = np.array([time for time, _ in group if time is not None], float)
            if len(np.unique(times)) < 2:
                continue  # the solver leaves them out, or gives every file the same
            if only_last:
                self._check_rise(np.array([times[:-1].max(), times[-1]]), may_repeat=True)
                continue
            self._check_rise(times)
            if self._studys is not None and len(times) == len(self._studys):
                self._check_intervals(times, group[0][1], np.array(self._studys))

    def _check_rise(self, times: Any, may_repeat: bool = False) -> None:
        for one, other in itertools.pairwise(times):
            if not (one < other or (may_repeat and one == other)):
                raise BadInput(
                    f"in {self._files}, a step at the time {one:g} is followed by one at {other:g}."
                    "\n  Each step must be written once, and in order. Did the solver restart, or "
                    "stop early? If not, choose the steps to send, as with @1:."
                )

    def _check_intervals(self, times: Any, units: str, studys: Any) -> None:
        theirs, ours = _seconds_in(units), _seconds_in(self._units)
        elapsed, due, intervals = times - times[0], studys - studys[0], np.diff(studys)
        elapsed *= theirs / ours if theirs and ours else due[-1] / elapsed[-1]
        allowed = _MOST_LATENESS * np.maximum(intervals, intervals[0])
        if (wrong := np.flatnonzero(np.abs(elapsed - due)[1:] > allowed) + 1).size:
            raise BadInput(
                f"{self._files} has steps 0 and {wrong[0]} of '{self._field}' at the times "
                f"{times[0]:g} and {f'{times[wrong[0]]:g} {units}'.strip()}, and the maps would "
                f"show them at {studys[0]:g} and {studys[wrong[0]]:g} {self._units}.\n  Correct "
                "the study's [time] or the solver's output times, or give the study no times."
            )
