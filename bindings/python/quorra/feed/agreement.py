"""Whether the steps and the fields of one run agree about where the cells are, and when."""

from __future__ import annotations

import itertools
from typing import Any, Iterable

import numpy as np

from quorra.errors import BadInput
from quorra.feed import clock
from quorra.feed.output import When

# Of an interval. A solver that chooses its own time steps writes at the first after each time.
MOST_LATENESS = 0.5
_MOST_ROUND_OFF = 0.02  # of an interval, in a time that is sent as it is
_MOST_DRIFT = 0.01  # of a cell's width, in a mesh that is said to stand still
_BARE_UNITS = 1, 60, 3600, 86400, 1e-3  # in seconds
_READABLE = 'Give them as numbers, with an attribute such as units = "s".'
_DIVERGED = "Did the solver diverge?"
_RISING = "Did the solver stall, or are these the pieces of one step?"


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
    """The same for two kinds of file, with their own ideas of a centre, or a mesh that moves."""
    apart, sorted_apart, extent = _distances(*(it - it.mean(0, float) for it in (one, other)))
    width = extent.max() / len(one) ** (1 / max(np.count_nonzero(extent), 1))
    return apart > max(width, 4 * sorted_apart)


def are_apart(one: Any, other: Any) -> bool:
    """Whether two arrays both have centres, and those differ, as on a staggered grid."""
    if one is None or other is None:
        return False
    apart, _, extent = _distances(one[:, :2], other[:, :2])
    return bool(apart > 1e-6 * extent.max() + np.spacing(np.float32(np.abs(one).max())))


def distance_moved(first: Any, later: Any) -> float:
    """The furthest that any cell has gone, or 0 if none is beyond round-off.

    Both have a row of coordinates for each cell, with NaN where one is not known.
    """
    axes = min(first.shape[1], later.shape[1])
    if np.array_equal(first := first[:, :axes], later := later[:, :axes]):
        return 0
    is_known = np.isfinite(first + later).all(1)
    if not is_known.any():
        return 0
    first, later = first[is_known], later[is_known]
    extent = np.ptp(first, axis=0)
    width = extent.max() / len(first) ** (1 / max(np.count_nonzero(extent), 2))
    is_single = any((one == one.astype("f4")).all() for one in (first, later))
    round_off = np.spacing(np.abs(first).max(0).astype("f4" if is_single else "f8"))
    apart = np.abs(later - first)
    has_moved = (apart > _MOST_DRIFT * width + 2 * round_off).any()
    return float(np.linalg.norm(apart, axis=1).max()) if has_moved else 0


def in_units_of(one: When, other: When) -> When:
    """Each file may count from a date of its own."""
    if one.units == other.units or one.time is None:
        return one
    (word, moment), (its_word, its_moment) = map(clock.split_units, (one.units, other.units))
    size, its_size = (clock.seconds_in(it, one.calendar) for it in (word, its_word))
    start: float | None = 0
    its_start: float | None = 0
    if moment != its_moment:
        start, its_start = (clock.seconds_at(it, one.calendar) for it in (moment, its_moment))
    if not (size and its_size) or start is None or its_start is None:
        return When(doubt=f'some are in "{other.units}", and some in "{one.units}"')
    time, round_off = (one.time * size + (start - its_start)) / its_size, one.round_off * size
    return one._replace(time=time, units=other.units, round_off=round_off / its_size)


def is_a_moment(when: When) -> bool:
    """One that no other step may have. A writer that is given no times leaves them 0, or NaN."""
    is_rough = when.round_off * (clock.seconds_in(clock.split_units(when.units)[0]) or 1) >= 1
    return abs(when.time or 0) > 0 and not (when.is_beside or is_rough)


def _late_steps(elapsed: Any, due: Any, round_off: float = 0) -> Any:
    """Or early ones. Both count from the first step."""
    intervals = np.diff(due)
    allowed = MOST_LATENESS * np.maximum(intervals, intervals[:1]) + round_off
    return np.flatnonzero(np.abs(elapsed - due)[1:] > allowed) + 1


class Times:
    """Those that a field's files give to the steps that are sent. `time` is the study's, if any.

    A file may count from any moment, so only the intervals are compared with the study's.
    """

    def __init__(self, files: str, field: str, steps: int, time: dict[str, Any] | None) -> None:
        self._files, self._field = files, field
        self._units = time["units"] if time else ""
        self._studys: Any = time and (
            time["times"] or time["start"] + time["step"] * np.arange(steps)
        )
        self._found: dict[int, When] = {}  # by step
        self._doubt = ""
        self._steps = 0
        self._lag = 0.0  # the most by which the arrays of one step differ in their times
        self._last_sent: float | None = None
        self.bare_interval = ""
        self.checked_against: Any = None  # the study's times, once the files' are held to them

    def add(self, when: When, of_arrays: Iterable[When] = ()) -> None:
        when = self._like_first(when)
        for other in map(self._like_first, of_arrays):
            self._doubt = self._doubt or other.doubt
            if when.time is not None and other.time is not None and other.time != when.time:
                lag = abs(other.time - when.time) - max(other.round_off, when.round_off)
                self._lag = max(self._lag, lag)
        if when.time is not None:
            self._found[self._steps] = when
        self._doubt = self._doubt or when.doubt
        self._steps += 1

    def as_studys(self, when: When, any_times: bool) -> float:
        """A file's time in the study's units, and from its date if both have one.

        Call it for each step in turn, after add().
        """
        if self._studys is None:
            raise BadInput(
                f"'{self._field}' is sent @times, and has none.\n  Give it a [time] table."
            )
        first = next(iter(self._found.values()), when)
        ours = when if any_times else self._converted(in_units_of(when, first))
        if ours.time is None:
            raise BadInput(
                f"the times of '{self._field}' in {self._files} cannot be had in {self._units}.\n  "
                f"{_READABLE} If they are in the study's units as they are, add --any-times."
            )
        if not np.isfinite(ours.time):
            raise BadInput(f"a step of {self._files} has the time {ours.time}.\n  {_DIVERGED}")
        time = ours.time - when.start if any_times else self._unrounded(ours.time, ours.round_off)
        if self._last_sent is not None:
            self._check_rise([self._last_sent, time], may_repeat=False)
            self._check_lag()
        elif time - self._studys[0] > MOST_LATENESS * self._interval():
            raise BadInput(
                f"{self._files} begins at {time:g} {self._units}, and the steps of '{self._field}' "
                f"at {self._studys[0]:g}.\n  A run that is sent @times must begin by then. Correct "
                "time.start, or give time.units the date from which it counts."
                + f" To leave out the files' start of {when.start:g}, add --any-times."
                * bool(when.start and not any_times)
            )
        self._last_sent = time
        return time

    def shortfall(self, last: float) -> str:
        """Of a run sent by time. Within a step's thousandth of the end, libquorra judges."""
        assert self._studys is not None
        end = self._studys[-1]
        is_short = last < end - np.ptp(self._studys) / len(self._studys) / 1000
        return f"the times up to {last:g} of the {end:g} {self._units}" if is_short else ""

    def rise_throughout(self) -> bool:
        """Whether every step has a time, which is later than the one before."""
        times = [one.time for one in self._found.values()]
        return len(times) == self._steps and bool((np.diff(np.array(times, float)) > 0).all())

    def are_compared(self) -> bool:
        """Whether check() compares every step's time with the study's."""
        return self._studys is not None and self.rise_throughout()

    def check(self, only_last: bool) -> str:
        """Says what it found."""
        if self._doubt and self._steps > 1:
            raise self._unchecked(self._doubt)
        if any(np.isinf(one.time or 0) for one in self._found.values()):
            raise self._unchecked("one is infinite", _DIVERGED)
        self._check_lag()
        if not self._found:
            return "not checked: the files have none"
        first, times = [*self._found.values()][0], np.array(
            [it.time for it in self._found.values()]
        )
        found = f"{times[0]:g} to {times[-1]:g} {first.units}".strip()
        found += f", by '{first.name}'" * bool(first.name)
        if not only_last:
            self._check_start(times)
        if len(np.unique(times)) < 2:
            if len(times) > 1 and not only_last and is_a_moment(first):
                raise self._unchecked(f"its steps are all at the time {times[0]:g}", _RISING)
            return f"{found}; not checked: there is only one"
        round_off = max(one.round_off for one in self._found.values())
        if only_last:
            self._check_rise(np.array([times[:-1].max(), times[-1]]), may_repeat=True)
            return f"{found}; the last is the latest"
        # Days since 1858 in single precision are 5.6 minutes apart, so two steps may share one.
        self._check_rise(times, may_repeat=np.ptp(times) / (len(times) - 1) < 2 * round_off)
        if self._studys is None or self._steps > len(self._studys):
            return f"{found}; they rise, and the study has none to compare"
        return f"{found}; {self._check_intervals(first, times, round_off)}"

    def _like_first(self, when: When) -> When:
        first = next(iter(self._found.values()), when)
        when = in_units_of(when, first)
        size = clock.seconds_in(clock.split_units(when.units)[0], when.calendar)
        if size and when.time is not None and when.lead is not None and first.lead is not None:
            if when.time == first.time and when.lead != first.lead:  # so it is a forecast's start
                return when._replace(time=when.time + (when.lead - first.lead) / size, lead=None)
        return when

    def _converted(self, when: When) -> When:
        (word, moment), (ours, our_moment) = map(clock.split_units, (when.units, self._units))
        if moment and our_moment:
            return in_units_of(when, When(units=self._units))
        return in_units_of(when._replace(units=word), When(units=ours))

    def _interval(self) -> float:
        return self._studys[1] - self._studys[0] if len(self._studys) > 1 else np.inf

    def _unrounded(self, time: float, round_off: float) -> float:
        """The study's own time, if that is what the file has rounded."""
        near = np.flatnonzero(np.abs(np.subtract(self._studys, time)) <= 0.501 * round_off)
        if len(near) == 1:
            return float(self._studys[near[0]])
        if round_off > _MOST_ROUND_OFF * self._interval():
            raise BadInput(
                f"{self._files} has its times only to the nearest {round_off:.3g} "
                f"{clock.split_units(self._units)[0]}, so '{self._field}' would be sent at wrong "
                "ones.\n  Write them as doubles, or send the study's steps, without @times."
            )
        return time

    def _check_lag(self) -> None:
        times = [one.time for one in self._found.values()] if self._lag > 0 else []
        if len(times) > 1 and self._lag >= MOST_LATENESS * np.ptp(np.array(times)) / (
            len(times) - 1
        ):
            raise BadInput(
                f"the arrays of '{self._field}' in {self._files} are not at the same times.\n  "
                "Let the solver write them together."
            )

    def _check_start(self, times: Any) -> None:
        """In a short run, no count shows a step that is missing, or one too many, at the start."""
        if self._studys is None or self._steps >= len(self._studys) or 0 not in self._found:
            return
        start, due = self._converted(self._found[0]).time, self._studys[0]
        if start is None and (np.diff(times) > 0).all() and (len(times) > 1 or times[0]):
            start = min(times[0] * self._bare_scales(times), key=lambda one: abs(one - due))
        if start is not None and abs(start - due) > MOST_LATENESS * self._interval():
            raise BadInput(
                f"{self._files} begins at {start:g} {self._units}, and the maps of '{self._field}' "
                f"at {due:g}.\n  A run that ends early must begin with the study. Correct [time], "
                "or choose the steps, as with @1:. If they are right, add --any-times."
            )

    def _unchecked(self, why: str, remedy: str = _READABLE) -> BadInput:
        return BadInput(
            f"the times of '{self._field}' in {self._files} cannot be checked: {why}.\n  {remedy} "
            "If the steps are the study's, and in order, add --any-times."
        )

    def _check_rise(self, times: Any, may_repeat: bool) -> None:
        for one, other in itertools.pairwise(times):
            if not (one < other or (may_repeat and one == other)):
                raise BadInput(
                    f"in {self._files}, a step at the time {one:g} is followed by one at {other:g}."
                    "\n  Each step must be written once, and in order. Did the solver restart, or "
                    "stop early? If not, choose the steps to send, as with @1:."
                )

    def _check_intervals(self, first: When, times: Any, round_off: float) -> str:
        self.checked_against = self._studys
        steps, units = list(self._found), first.units
        studys = np.array(self._studys, float)[steps]
        words = [clock.split_units(one)[0] for one in (units, self._units)]
        theirs, ours = (clock.seconds_in(word, first.calendar) for word in words)
        elapsed, due = times - times[0], studys - studys[0]
        scale, verdict = 1.0, "their intervals are the study's"
        if theirs and ours:
            scale = theirs / ours
        elif ours and words[0]:
            raise self._unchecked(f'"{units}" are no known units of time')
        elif not words[0] or words[0] != words[1]:
            scale = due[-1] / elapsed[-1]
            verdict = "only in proportion to the study's, lacking units"
            self.bare_interval = f"{self._interval() / self._bare_scales(times)[0]:.3g}"
        if (wrong := _late_steps(elapsed * scale, due, round_off * scale)).size:
            at = wrong[0]
            raise BadInput(
                f"{self._files} has steps {steps[0]} and {steps[at]} of '{self._field}' at the "
                f"times {times[0]:g} and {f'{times[at]:g} {units}'.strip()}, and the maps would "
                f"show them at {studys[0]:g} and {studys[at]:g} {self._units}.\n  Correct "
                "the study's [time] or the solver's output times, or give the study no times."
            )
        return verdict

    def _bare_scales(self, times: Any) -> Any:
        """The factors that may turn rising times without units into the study's, likeliest first.

        That is the same for every run with these steps, however late it writes each.
        """
        elapsed, due = times - times[0], np.array(self._studys, float)[[*self._found]]
        due -= due[0]
        ours = clock.seconds_in(clock.split_units(self._units)[0]) or 1
        scales, exact = [1, *(size / ours for size in _BARE_UNITS)], []
        if len(times) > 1:
            exact = [due[-1] / elapsed[-1]]
            is_punctual = len(self._studys) > 2 and np.allclose(elapsed * exact, due, 1e-6)
            for digits in () if is_punctual else (1, 2):  # a late solver meant a round interval
                scales.append(self._interval() / float(f"{self._interval() / exact[0]:.{digits}g}"))
        return np.array([it for it in scales if not _late_steps(elapsed * it, due).size] or exact)
