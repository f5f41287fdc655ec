"""Whether an imported run has the others' times and length, where the study cannot say."""

from __future__ import annotations

import math
from typing import Any, NamedTuple, Sequence

from quorra.feed import clock
from quorra.feed.agreement import MOST_LATENESS, in_units_of
from quorra.feed.output import When

_MOST_CANDIDATES = 50
_ANY_TIMES = "If it belongs with the others as it is, add --any-times."


class Timing(NamedTuple):
    """Of one field in one run. The times are in seconds, if their units are known."""

    steps: int
    first: float | None = None  # from the moment at which its clock is 0
    last: float | None = None
    zero: float | None = None  # that moment, if it has a date
    units: str = ""  # " s", if they are known

    def interval(self) -> float:
        if self.first is None or self.last is None or self.steps < 2:
            return 0
        return (self.last - self.first) / (self.steps - 1)

    def by_calendar(self) -> Timing:
        if self.first is None or self.last is None or self.zero is None:
            return self
        return Timing(self.steps, self.first + self.zero, self.last + self.zero, 0, self.units)

    def length(self) -> float:
        return self.interval() * (self.steps - 1)


def timing_of(whens: Sequence[When]) -> Timing:
    first, last = (whens[0], in_units_of(whens[-1], whens[0])) if whens else (When(), When())
    if first.time is None or last.time is None or not math.isfinite(first.time + last.time):
        return Timing(len(whens))
    word, moment = clock.split_units(first.units)
    size = clock.seconds_in(word, first.calendar)
    zero = clock.seconds_at(moment, first.calendar) if size and moment else None
    times = (float(time) * (size or 1) for time in (first.time, last.time))
    return Timing(len(whens), next(times), next(times), zero, " s" * bool(size))


def _are_near(one: float, other: float, usual: Timing) -> bool:
    return abs(one - other) <= MOST_LATENESS * usual.interval()


def begin_alike(one: Timing, usual: Timing) -> bool:
    """By their own clocks, or by the calendar."""
    if one.first is None or usual.first is None or one.units != usual.units or usual.steps < 2:
        return True
    ahead = 0 if one.zero is None or usual.zero is None else one.zero - usual.zero
    return any(_are_near(one.first + it, usual.first, usual) for it in (0, ahead))


def _step_alike(one: Timing, usual: Timing) -> bool:
    if not (one.interval() and usual.interval()):
        return True
    return _are_near(one.length(), usual.interval() * (one.steps - 1), usual)


def _end_alike(one: Timing, usual: Timing) -> bool:
    if one.last is None or usual.last is None:
        return one.steps == usual.steps
    return _are_near(one.length(), usual.length(), usual) or _are_near(one.last, usual.last, usual)


def _commonest(timings: list[Timing], are_alike: Any) -> tuple[int, Timing]:
    """With how many are like it. Of two that are as common, the longer."""
    every = [*dict.fromkeys(timings)]
    some = every[:: 1 + len(every) // _MOST_CANDIDATES]
    counts = {one: sum(are_alike(it, one) for it in timings) for one in some}
    usual = max(some, key=lambda one: (counts[one], one.length(), one.steps))
    return counts[usual], usual


def misfits(
    name: str, new: dict[int, Timing], counted: list[Timing], is_last: bool, has_times: bool
) -> dict[int, str]:
    """Why each of the `new` runs that is unlike the others is so.

    The field `is_last` if only each run's last step is sent. If the study `has_times`, the feed
    compares the intervals with those.
    """
    others, found = counted or [*new.values()], {}
    if is_last:
        usual = _commonest(others, _end_alike)[1]
        return {
            run: f"'{name}' ends after {_extent(one)}, and in the other runs after "
            f"{_extent(usual)}. Did its solver stop early? If not, add --any-times, or --ended."
            for run, one in new.items()
            if not _end_alike(one, usual)
        }
    count, usual = _commonest(others, begin_alike)
    for run, one in new.items() if 2 * count > len(others) else ():
        if not begin_alike(one, usual):
            found[run] = (
                f"'{name}' begins at {one.first:.10g}{one.units}, and in the other runs at "
                f"{usual.first:.10g}{usual.units}. {_ANY_TIMES}"
            )
    usual = _commonest(others, _step_alike)[1]
    for run, one in () if has_times else new.items():
        if not _step_alike(one, usual):
            found[run] = (
                f"the steps of '{name}' are {one.interval():g}{one.units} apart, and in the other "
                f"runs {usual.interval():g}{usual.units}. {_ANY_TIMES}"
            )
    return found


def _extent(one: Timing) -> str:
    return f"{one.steps} steps" + f" and {one.length():g}{one.units}" * (one.last is not None)
