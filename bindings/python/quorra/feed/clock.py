"""The units in which files and studies count time."""

from __future__ import annotations

import functools
import re
from typing import Any

import numpy as np

_DAY = 86400
# The spellings are those of src/study/time_units.cpp, which a test holds them to.
_SECONDS = {
    "ns|nsecs?|nanoseconds?": 1e-9,
    "[uµμ]s|usecs?|microseconds?": 1e-6,
    "ms|msecs?|milliseconds?": 1e-3,
    "s|secs?|seconds?": 1,
    "mins?|minutes?": 60,
    "h|hrs?|hours?": 3600,
    "d|days?": _DAY,
    "wks?|weeks?": 7 * _DAY,
}
_YEARS = {"months?": 1 / 12, "a|y|yrs?|years?": 1}
_DAYS_IN_A_YEAR = {"360_day": 360, "365_day": 365, "noleap": 365, "366_day": 366, "all_leap": 366}
_DATE = re.compile(
    r"""(\d+)[-/](\d\d?)[-/](\d\d?) (?: [t_ ]+ (\d\d?) (?: :(\d\d?) (?: :(\d\d?(?:\.\d*)?) )? )? )?
        \s* (?:z|utc|gmt)? \s* (?: ([-+])(\d\d?) (?: :?(\d\d) )? | (?<=\s) 00? (?: :?00 )? )?""",
    re.VERBOSE,
)
_MONTHS = "jan feb mar apr may jun jul aug sep oct nov dec".split()
_NAMED_MONTH = re.compile(rf"^(\d\d?)[- ]?({'|'.join(_MONTHS)})[- ]?(\d{{4}})")  # as in 31dec2020


@functools.lru_cache(256)
def split_units(units: str) -> tuple[str, str]:
    """The unit, and the moment from which it counts, if any. ADCIRC adds a remark after "!"."""
    units = units.partition("!")[0]
    word, moment, *_ = *re.split(" since | after ", units.lower(), maxsplit=1), ""
    return word.strip(" []()"), moment.strip()


@functools.lru_cache(256)
def seconds_in(word: str, calendar: str = "") -> float | None:
    year = _DAYS_IN_A_YEAR.get(calendar.lower(), 365.242198781) * _DAY
    sizes = _SECONDS | {names: share * year for names, share in _YEARS.items()}
    return next((size for names, size in sizes.items() if re.fullmatch(names, word)), None)


def seconds_at(moment: str, calendar: str = "") -> float | None:
    """From some moment that depends only on the calendar."""
    # cftime's own parser passes over an hour with no minutes, and a zone such as -6.
    moment = _NAMED_MONTH.sub(lambda it: f"{it[3]}-{_MONTHS.index(it[2]) + 1}-{it[1]}", moment)
    # With slashes, only four digits show that the year comes first.
    if not (parts := _DATE.fullmatch(moment)) or re.match(r"\d{1,3}/", moment):
        return None
    import cftime

    year, month, day = map(int, parts.groups()[:3])
    hour, minute, second, zone, zone_minutes = (float(parts[i] or 0) for i in (4, 5, 6, 8, 9))
    ahead = (zone * 60 + zone_minutes) * (-1 if parts[7] == "-" else 1)
    try:
        days = cftime.datetime(
            year, month, day, calendar=calendar.lower() or "standard"
        ).toordinal()
    except ValueError:
        return None
    return days * _DAY + hour * 3600 + (minute - ahead) * 60 + second


def moment_at(seconds: float, calendar: str = "") -> str:
    """The inverse of seconds_at(), to the second."""
    import cftime

    days, rest = divmod(round(seconds), _DAY)
    day = cftime.datetime.fromordinal(days, calendar=calendar.lower() or "standard")
    return f"{day.strftime('%Y-%m-%d')} {rest // 3600:02}:{rest // 60 % 60:02}:{rest % 60:02}"


def round_off(time: float, kind: Any) -> float:
    """How far apart a file's numbers of that type are, there."""
    return float(np.spacing(abs(kind.type(time)))) if kind.kind == "f" and np.isfinite(time) else 0
