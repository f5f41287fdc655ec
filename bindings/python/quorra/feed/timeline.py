"""When the variables beside an array say that its steps are."""

from __future__ import annotations

import re
from typing import Any, Iterator

import numpy as np

from quorra.feed import clock, names
from quorra.feed.agreement import in_units_of
from quorra.feed.decoding import Surroundings, Variable
from quorra.feed.grid import Dimension
from quorra.feed.output import When

_NOT_THE_TIME = re.compile("step|dt|delta|cpu|wall|reference|b(ou)?nds|max|min(?!ute)")
_NO_UNITS = re.compile("1|-|none|non-?dim.*|dimensionless|(time ?)?steps?|iterations?|count|index")
_A_RECENT_DATE = 1e9  # in seconds since 1970
_DATE_AS_NUMBER = re.compile(r"(19|20)\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])")


def times_of(around: Surroundings, axis: Dimension) -> list[When]:
    """One for each step. Those with known units are taken first, and then those called time."""
    variables = [one for one in around.near if _is_along(one, axis) and _may_be_time(one, axis)]
    variables.sort(key=lambda one: not _is_called_time(one))
    if not variables:
        others = (one for one in around.closest_first() if names.is_time(one.name))
        variables = [one for one in others if axis.size > 1 and _is_along(one, axis)]
    variables += [axis.variable] if axis.variable else []
    starts, leads = _forecast_starts(around, axis), _leads(around, axis)
    parts = {one.name for one in starts} | {one.name for one in leads[:1]}
    readings = [_read(one, around) for one in variables if one.name not in parts]
    if leads:
        readings = [_with_leads(one, leads) for one in readings]
        readings.append(_after(_read(starts[0], around), leads) if starts else leads)
    readings += _in_attributes(around, axis)
    if not readings:  # as in a series of analyses, each of which is the start of a forecast
        readings = [_read(one, around) for one in variables]
    readings = [one for one in readings if not (one[0].doubt and _may_be_a_label(one))]
    if not readings:
        return [When(doubt=_other_times(around, axis))] * axis.size

    def rank(times: list[When]) -> int:
        if _may_be_a_label(times):
            return 3
        is_known = clock.seconds_in(clock.split_units(times[0].units)[0])
        return 0 if is_known else 1 if times[0].doubt else 2

    best = min(readings, key=rank)
    finer = (_refined(best, other) for other in readings if other is not best)
    return _from_start(next(filter(None, finer), best), around)


def _forecast_starts(around: Surroundings, axis: Dimension) -> list[Variable]:
    """Those that say so, and a `time` that has a `valid_time` beside it, which must differ."""
    fitting = [one for one in around.near if _is_along(one, axis) or one.size and not _shape(one)]
    has_valid = any(names.plain(it.name) == "validtime" and _is_dated(it) for it in fitting)
    return [
        one
        for one in fitting
        if (names.is_reference_time(one) and (_is_dated(one) or _is_called_time(one)))
        or (has_valid and one.name == "time" and _is_dated(one) and not one.text("standard_name"))
    ]


def _is_dated(one: Variable) -> bool:
    return bool(clock.split_units(one.units())[1])


def _leads(around: Surroundings, axis: Dimension) -> list[When]:
    """How long after the start of a forecast each step is, if the file says."""
    coordinates = {*around.array.axes, *(one.name for one in around.named)}
    attributes = around.attributes | around.array.attributes
    stated = [  # as NCL has them
        Variable(name, np.ravel(value), {"units": attributes.get(f"{name}_units", "")}, axes=("",))
        for name, value in attributes.items()
        if names.plain(name) in ("forecasttime", "forecasthour", "leadtime")
    ]
    has_starts_along = any(_is_along(one, axis) for one in _forecast_starts(around, axis))
    for one in *around.near, *stated:
        is_lead = names.is_lead(one) or (one.name == "step" and "step" in coordinates)
        if is_lead and (_is_along(one, axis) or (has_starts_along and one.size == 1)):
            leads = _read(one, around)
            if clock.seconds_in(leads[0].units.lower()):
                return leads * (axis.size // len(leads))
    return []


def _with_leads(times: list[When], leads: list[When]) -> list[When]:
    size = clock.seconds_in(leads[0].units.lower()) or 1
    return [one._replace(lead=(lead.time or 0) * size) for one, lead in zip(times, leads)]


def _after(starts: list[When], leads: list[When]) -> list[When]:
    """The leads, as times that count from the starts."""
    word, moment = clock.split_units(starts[0].units)
    calendar, size = starts[0].calendar, clock.seconds_in(word, starts[0].calendar)
    seconds = np.array([one.time for one in starts], float) * (size or np.nan)
    if not np.isfinite(seconds).all():
        return leads
    units = leads[0].units
    if (origin := clock.seconds_at(moment, calendar)) is not None:
        units += f" since {clock.moment_at(origin + seconds[0], calendar)}"
        seconds -= seconds[0]
    later = np.broadcast_to(seconds / (clock.seconds_in(leads[0].units.lower()) or 1), len(leads))
    name = f"{starts[0].name} + {leads[0].name}"
    return [
        one._replace(time=one.time + more, units=units, calendar=calendar, name=name)
        for one, more in zip(leads, later)
    ]


def _refined(rough: list[When], others: list[When]) -> list[When]:
    """`others`, in the units of `rough`, if they are the same times with much less round-off."""
    size, its_size = (clock.seconds_in(clock.split_units(it[0].units)[0]) for it in (rough, others))
    if not (size and its_size):
        return []
    # Whole numbers and dates are rounded to their unit.
    if rough[-1].round_off * size <= 10 * (others[-1].round_off or 1) * its_size:
        return []
    finer = [in_units_of(other, one) for one, other in zip(rough, others)]
    times, its_times = (np.array([one.time for one in it], float) for it in (rough, finer))
    return finer if (abs(times - its_times) <= rough[-1].round_off).all() else []


def _from_start(times: list[When], around: Surroundings) -> list[When]:
    """Times that begin before the start that their file states must count from it."""
    stated = (np.ravel(it) for name, it in around.attributes.items() if names.is_start(name))
    start = next((float(it[0]) for it in stated if it.size == 1 and it.dtype.kind in "iuf"), 0)
    is_dated = clock.split_units(times[0].units)[1] or not 0 < start < _A_RECENT_DATE
    if is_dated or times[0].time is None or _DATE_AS_NUMBER.fullmatch(f"{start:.0f}"):
        return times
    if times[0].time >= 0.999 * start:
        return [one._replace(stated_start=start) for one in times]
    return [one._replace(time=(one.time or 0) + start, start=start) for one in times]


def _may_be_a_label(times: list[When]) -> bool:
    """A date that is the same for all a file's steps may say when it was made, or its run began."""
    return names.plain(times[0].name) == "date" and len(set(times)) == 1


def _is_called_time(one: Variable) -> bool:
    by_name = names.is_time(one.name)  # T may be a temperature
    return by_name or one.text("standard_name") == "time" or one.text("axis") == "T"


def _shape(one: Variable) -> list[tuple[str, int]]:
    """Less the axes of the size 1, and that along NetCDF's strings of characters."""
    axes = list(zip(one.axes, one.stored.shape or ()))
    return [axis for axis in axes[: -1 if one.is_characters else None] if axis[1] != 1]


def _is_along(one: Variable, axis: Dimension) -> bool:
    fits: list[Any] = [[(axis.name, axis.size)], [("", axis.size)]] if axis.size != 1 else [[]]
    return one.size > 0 and (
        _shape(one) in fits or (not axis.name and [size for _, size in _shape(one)] == [axis.size])
    )


def _may_be_time(one: Variable, axis: Dimension) -> bool:
    if _is_called_time(one):
        return True
    is_its = axis.name in one.axes if axis.name else axis.size > 1 and not any(one.axes)
    if not is_its or _NOT_THE_TIME.search(one.name.lower()):
        return False
    word, moment = clock.split_units(one.units())
    is_counted = one.is_numeric and axis.size > 1 and clock.seconds_in(word)
    return bool(moment or (is_counted and (np.diff(one.numbers().ravel()) > 0).all()))


def _units_of(one: Variable, around: Surroundings) -> str:
    """Writers that do not follow CF have them in some other attribute, or in the name."""
    if clock.seconds_in(clock.split_units(one.units())[0]):
        return one.units()
    groups = around.as_variable()
    texts = [one.units(), one.name, *map(one.text, one.attributes)]
    texts += [groups.text(it) for it in groups.attributes if re.match("timeunit", names.plain(it))]
    for text in texts:
        if clock.seconds_in(clock.split_units(text)[0]) and (len(text) > 1 or text in "sh"):
            return text
        # A single letter is a unit only in brackets, or at the end of a name.
        words = re.findall(r"[a-z]{3,}|(?<=[\[(_])[a-z]+(?=[\])]|$)", text.lower())
        if word := next(filter(clock.seconds_in, words), ""):
            return word
    is_number = _NO_UNITS.fullmatch(one.units().lower())
    if around.is_sww() or "i23d" in one.attributes:  # ANUGA's and SCHISM's
        return "s"
    return "" if is_number else one.units()


def _read(one: Variable, around: Surroundings) -> list[When]:
    calendar = one.text("calendar")
    if not one.is_numeric:
        return [_of_text(text, one.name, calendar) for text in one.texts()]
    values, units = one.read().ravel(), _units_of(one, around)
    times = np.ma.filled(values.astype(float), np.nan)
    return [
        When(time, units, calendar, clock.round_off(time, values.dtype), one.name) for time in times
    ]


def _of_text(text: str, name: str, calendar: str) -> When:
    if (seconds := clock.seconds_at(text.lower(), calendar)) is not None:
        origin = clock.seconds_at("1970-1-1", calendar) or 0
        return When(seconds - origin, "s since 1970-1-1", calendar, name=name)
    if parts := re.fullmatch(r"(\d+):(\d\d):(\d\d(?:\.\d*)?)", text):
        return When(float(np.dot([*map(float, parts.groups())], [3600, 60, 1])), "s", name=name)
    try:
        return When(float(text), name=name)
    except ValueError:
        doubt = f"'{name}' has \"{text}\", which is no date like 2020-12-31 23:59"
        return When(name=name, doubt=doubt)


def _in_attributes(around: Surroundings, axis: Dimension) -> Iterator[list[When]]:
    """Only numbers, since a date there may well say when the file was made."""
    for holder in around.array, around.as_variable():
        for name, value in holder.attributes.items():
            values = np.ravel(value)
            if names.is_time(name) and values.dtype.kind in "iuf" and len(values) == axis.size:
                if "date" not in name.lower() and (values < _A_RECENT_DATE).all():
                    yield _read(Variable(name, values, {}), around)


def _other_times(around: Surroundings, axis: Dimension) -> str:
    """Times that are not one for each step, unless they are on an axis of another name."""
    for one in around.near if axis.size > 1 else ():
        if _is_called_time(one) and one.size > 1 and one.stored.shape != around.array.stored.shape:
            if axis.name in one.axes or not (axis.name and all(one.axes)):
                return f"'{one.name}' has the shape {one.stored.shape}, for {axis.size} steps"
    return ""
