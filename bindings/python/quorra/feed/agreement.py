"""Whether the steps and the fields of one run agree about where the cells are, and when."""

from __future__ import annotations

import itertools
import json
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from quorra.errors import BadInput
from quorra.feed import clock
from quorra.feed.output import Step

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


def check_old_note(study_dir: str, field: str, axes: str, order: str) -> None:
    """Earlier builds kept a raster's order in a note, so the ledger lacks that of their runs."""
    note = Path(study_dir, "locks", f"directions-{axes}-{field}")
    try:
        earlier = json.loads(note.read_text())
    except (OSError, ValueError):
        return
    if earlier != order:
        raise BadInput(
            f"'{field}' would be sent with {order}, the slowest axis first, and earlier runs count "
            f"with {earlier}, as {note} says.\n  If the study's mesh was edited, put it back. If "
            "not, write every run's array in the same order."
        )


class _Time(NamedTuple):
    step: int
    value: float
    units: str
    calendar: str

    def in_units_of(self, other: _Time) -> _Time:
        """Each file may count from a date of its own. It is unchanged if that cannot be read."""
        (word, moment), (its_word, its_moment) = map(clock.split_units, (self.units, other.units))
        size, its_size = (clock.seconds_in(one, self.calendar) for one in (word, its_word))
        start, its_start = (clock.seconds_at(one, self.calendar) for one in (moment, its_moment))
        if moment == its_moment:
            start = its_start = 0
        if self.units == other.units or not (size and its_size) or None in (start, its_start):
            return self
        value = (self.value * size + ((start or 0) - (its_start or 0))) / its_size
        return self._replace(value=value, units=other.units)


class Times:
    """Those that a field's files give to the steps that are sent. `time` is the study's, if any.

    A file may count from any moment, so only the intervals are compared with the study's.
    """

    def __init__(self, files: str, field: str, steps: int, time: dict[str, Any] | None) -> None:
        self._files, self._field = files, field
        self._units = time["units"] if time else ""
        self._studys = time and (time["times"] or time["start"] + time["step"] * np.arange(steps))
        self._found: list[_Time] = []
        self._steps = 0

    def add(self, step: Step) -> None:
        if step.time is not None:
            time = _Time(self._steps, float(step.time), step.time_units, step.calendar)
            self._found.append(time.in_units_of(self._found[-1]) if self._found else time)
        self._steps += 1

    def check(self, only_last: bool) -> None:
        groups = [list(group) for _, group in itertools.groupby(self._found, lambda one: one.units)]
        for group in groups:
            times = np.array([one.value for one in group])
            if len(np.unique(times)) < 2:
                continue  # the solver gives every file the same
            if only_last:
                self._check_rise(np.array([times[:-1].max(), times[-1]]), may_repeat=True)
                continue
            self._check_rise(times)
            if self._studys is not None and self._steps == len(self._studys):
                self._check_intervals(group, np.array(self._studys, float))

    def _check_rise(self, times: Any, may_repeat: bool = False) -> None:
        for one, other in itertools.pairwise(times):
            if not (one < other or (may_repeat and one == other)):
                raise BadInput(
                    f"in {self._files}, a step at the time {one:g} is followed by one at {other:g}."
                    "\n  Each step must be written once, and in order. Did the solver restart, or "
                    "stop early? If not, choose the steps to send, as with @1:."
                )

    def _check_intervals(self, group: list[_Time], all_studys: Any) -> None:
        steps, times = [one.step for one in group], np.array([one.value for one in group])
        units, studys = group[0].units, all_studys[steps]
        words = [clock.split_units(one)[0] for one in (units, self._units)]
        theirs, ours = (clock.seconds_in(word, group[0].calendar) for word in words)
        elapsed, due, intervals = times - times[0], studys - studys[0], np.diff(studys)
        if theirs and ours:
            elapsed *= theirs / ours
        elif not words[0] or words[0] != words[1]:
            elapsed *= due[-1] / elapsed[-1]
        allowed = _MOST_LATENESS * np.maximum(intervals, intervals[0])
        if (wrong := np.flatnonzero(np.abs(elapsed - due)[1:] > allowed) + 1).size:
            at = wrong[0]
            raise BadInput(
                f"{self._files} has steps {steps[0]} and {steps[at]} of '{self._field}' at the "
                f"times {times[0]:g} and {f'{times[at]:g} {units}'.strip()}, and the maps would "
                f"show them at {studys[0]:g} and {studys[at]:g} {self._units}.\n  Correct "
                "the study's [time] or the solver's output times, or give the study no times."
            )
