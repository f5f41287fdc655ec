"""The units in which files and studies count time."""

from __future__ import annotations

import datetime
import re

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
    r"""(\d+)-(\d\d?)-(\d\d?) (?: [t_ ]+ (\d\d?) (?: :(\d\d?) (?: :(\d\d?(?:\.\d*)?) )? )? )?
        \s* (?:z|utc|gmt)? \s* (?: ([-+])(\d\d?) (?: :?(\d\d) )? )?""",
    re.VERBOSE,
)


def split_units(units: str) -> tuple[str, str]:
    """The unit, and the moment from which it counts, if any."""
    word, moment, *_ = *re.split(" since | after ", units.lower(), maxsplit=1), ""
    return word.strip(" []()"), moment.strip()


def seconds_in(word: str, calendar: str = "") -> float | None:
    year = _DAYS_IN_A_YEAR.get(calendar.lower(), 365.242198781) * _DAY
    sizes = _SECONDS | {names: share * year for names, share in _YEARS.items()}
    return next((size for names, size in sizes.items() if re.fullmatch(names, word)), None)


def seconds_at(moment: str, calendar: str = "") -> float | None:
    """From some moment that depends only on the calendar."""
    if not (parts := _DATE.fullmatch(moment)):
        return None
    year, month, day = map(int, parts.groups()[:3])
    hour, minute, second, zone, zone_minutes = (float(parts[i] or 0) for i in (4, 5, 6, 8, 9))
    ahead = (zone * 60 + zone_minutes) * (-1 if parts[7] == "-" else 1)
    length = _DAYS_IN_A_YEAR.get(calendar.lower())
    try:
        if length == 360:
            days = year * 360 + month * 30 + day
        elif length:
            like_it = datetime.date(2000 if length == 366 else 2001, month, day)
            days = year * length + like_it.timetuple().tm_yday
        else:
            days = datetime.date(year, month, day).toordinal()
    except ValueError:
        return None
    return days * _DAY + hour * 3600 + (minute - ahead) * 60 + second
