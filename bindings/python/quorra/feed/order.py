"""Puts a series of files in the order of the numbers in their names.

Digits can be read in several ways: `1.10` comes before `1.9` as a time, and after it as a count.
Where the readings disagree, the pattern and the times at which the files were written must tell.
Nor need names rise with time at all, as 15012020 and 01022020 do not. So the order in which the
files were written must bear them out: journal/feed-order.md.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import locale
import math
import re
from decimal import Decimal
from pathlib import Path
from typing import Any, Collection, Iterable, Mapping, NamedTuple

from quorra.errors import BadInput
from quorra.feed.patterns import fixed_part

_REALS = re.compile(r"(\d+\.\d+[eEdD][-+]\d{1,3}(?!\d)|\d+[eE][-+]\d{1,3}(?!\d)|\d+(?:\.\d+)?)")
_DECIMALS = re.compile(r"(\d+(?:\.\d+)?)")
_COUNTS = re.compile(r"(\d+)")
_POINT = re.compile(r"(?<=\d)p(?=\d)")  # as in 0p25
_MAY_BE_POINT = re.compile(r"(?<=\d)[^\d./](?=\d+(?!\D?\d))")  # as in 0_25
_WITH_A_POINT = re.compile(r"\d+[.p]\d")
_YEAR_LAST = re.compile(r"(?<!\d)(\d\d)\D?(?:(\d\d)\D?)?((?:19|20)\d\d)(?!\d)")
_COPYING_NS = 10**9  # files that are copied together get their times in any order
_BY_NAME = "If you know that the numbers in their names rise with time, give --by-name."


class OrderUnknown(BadInput):
    """More files may yet settle it."""


class _Reading(NamedTuple):
    numbers: dict[Path, tuple[Decimal, ...]]  # only those that differ among the names
    at_wildcard: bool  # a number begins just where the pattern's fixed text ends

    def order(self) -> list[Path]:
        return sorted(self.numbers, key=self.numbers.__getitem__)


def _could_be_written(column: Iterable[str]) -> bool:
    """No format writes both 05 and 1 as counts, nor both 1.9 and 1.10 as decimals."""
    plain = [text.partition(".") for text in column if text.replace(".", "").isdigit()]
    narrowest: dict[str | None, int] = {}
    for whole, point, fraction in plain:
        if len(fraction) > 1 and not (whole + fraction).strip("0"):
            continue  # with four significant digits, 0.000 goes before 0.1000
        key, digits = (whole, fraction) if point else (None, whole)
        narrowest[key] = min(len(digits), narrowest.get(key, len(digits)))
    return not any(
        len(fraction) > narrowest.get(whole, 0) and fraction[0] != "0" == fraction[-1]
        if point
        else len(whole) > narrowest[None] and whole[0] == "0"
        for whole, point, fraction in plain
    )


def _read(
    syntax: re.Pattern[str],
    paths: Iterable[Path],
    fixed: str,
    point: re.Pattern[str] = _POINT,
    apart: bool = False,
) -> _Reading | None:
    """With `apart`, no number runs on from the pattern's fixed text."""
    name = len(fixed) if apart or fixed.endswith("-") else 0  # so run3e-* has no exponent
    texts = {path: point.sub(".", str(path))[name:] for path in paths}
    pieces = {path: syntax.split(text) for path, text in texts.items()}
    if len({tuple(one[::2]) for one in pieces.values()}) > 1:
        return None
    columns = [one for one in zip(*(one[1::2] for one in pieces.values())) if len(set(one)) > 1]
    if syntax is not _REALS and _exponents_are_real(map(Path, texts.values())):
        return None
    if not all(map(_could_be_written, columns)):
        return None
    rows = [tuple(Decimal(one.lower().replace("d", "e")) for one in row) for row in zip(*columns)]
    if len(set(rows)) < len(pieces):
        return None
    starts = {name + number.start() for number in syntax.finditer(next(iter(texts.values())))}
    return _Reading(dict(zip(pieces, rows)), len(fixed) in starts)


def _exponents_are_real(paths: Iterable[Path]) -> bool:
    """As in 5.0E-02 and 1.0E-01. In run2e-01 and run2e-02, what precedes them is only a name."""
    return len({tuple(re.findall(r"([\d.]+)[eEdD][-+]\d", path.name)) for path in paths}) > 1


def _is_as_written(written: Mapping[Path, int], order: Iterable[Path]) -> bool:
    return all(written[one] <= written[other] for one, other in itertools.pairwise(order))


def in_order(pattern: str, written: Mapping[Path, int]) -> list[Path]:
    """`written` has the time at which each file was last written. Raises BadInput."""
    if len(written) < 2:
        return list(written)
    fixed = fixed_part(str(Path(pattern)))
    ways = [(_REALS, False), (_DECIMALS, False), (_COUNTS, False)]
    ends_in_point = re.search(r"\d\.$", fixed)
    if ends_in_point and any(_WITH_A_POINT.match(str(path), len(fixed)) for path in written):
        ways = [(_REALS, True), (_DECIMALS, True), *ways]  # as in case1.0.25
    readings = [one for way, apart in ways if (one := _read(way, written, fixed, apart=apart))]
    if not readings:
        raise _not_a_series(pattern, sorted(written))

    as_written = functools.partial(_is_as_written, written)
    orders = [reading.order() for reading in readings]
    meant = [order for order, reading in zip(orders, readings) if reading.at_wildcard][:1]
    meant = meant or [order for order in orders if as_written(order)] or orders
    rivals = list(meant)
    if (other := _read(_DECIMALS, written, fixed, _MAY_BE_POINT)) and as_written(other.order()):
        if other.at_wildcard or not any(reading.at_wildcard for reading in readings):
            rivals.append(other.order())
    for rival in rivals:
        if pair := next((two for two in zip(meant[0], rival) if two[0] != two[1]), None):
            raise OrderUnknown(
                f"whether {pair[0]} or {pair[1]} comes first cannot be told from their names and "
                f"the times at which they were written.\n  In the pattern {pattern}, spell out all "
                "that precedes the step's number, as in case1.*.vtu. If the files are copies, "
                "keep their times, as cp -p does. Or else number them 1, 2, 3."
            )
    return meant[0]


def check_writing(pattern: str, written: Mapping[Path, int]) -> None:
    """Raises BadInput unless they were written in the order of `written`, or it cannot be wrong."""
    for one, other in itertools.pairwise(written):
        if written[other] < written[one]:
            if _are_copies_of_a_count(written):
                break
            raise BadInput(
                f"{other} was written before {one}, yet follows it by its name, and no times in "
                f"the files say which is right.\n  Number the files of {pattern} 1, 2, 3, or put "
                f"the year first. If they are copies, keep their times, as cp -p does. {_BY_NAME}"
            )
    _check_dates(pattern, list(written))


def _check_dates(pattern: str, paths: list[Path]) -> None:
    """A copy of files whose dates end with the year is written in the same wrong order."""
    found = [_YEAR_LAST.findall(str(path)) for path in paths]
    if not all(found):
        return
    written = [(int(first), int(second or 0), int(year)) for *_, (first, second, year) in found]
    month_first = [(year, first, second) for first, second, year in written]
    day_first = [(year, second, first) for first, second, year in written]
    readings = [
        it for it in (day_first, month_first) if all(0 < m < 13 and d < 32 for _, m, d in it)
    ]
    if readings and not any(dates == sorted(dates) for dates in readings):
        dates = readings[0]
        at = next(at for at in range(1, len(dates)) if dates[at] < dates[at - 1])
        raise BadInput(
            f"{paths[at]} follows {paths[at - 1]} by its number, but not as a date, and no times "
            f"in the files say which is right.\n  Number the files of {pattern} 1, 2, 3, or put "
            f"the year first. {_BY_NAME}"
        )


def _are_copies_of_a_count(written: Mapping[Path, int]) -> bool:
    """A number that rises from 0, or by equal steps, misleads only if it counts down or wraps."""

    def counts(syntax: re.Pattern[str]) -> bool:
        reading = _read(syntax, written, "")
        rows = [reading.numbers[path] for path in written] if reading else []
        steps = {later[0] - row[0] for row, later in itertools.pairwise(rows)}
        return len(rows) > 2 and len(rows[0]) == 1 and (len(steps) == 1 or rows[0][0] == 0)

    is_count, times = counts(_COUNTS) or counts(_REALS), list(written.values())
    counts_down = times == sorted(times, reverse=True)
    with contextlib.suppress(locale.Error):
        locale.setlocale(locale.LC_COLLATE, "")
    names = sorted(map(str, written))
    for order in names, sorted(names, key=locale.strxfrm):
        if _is_as_written(written, map(Path, order)):
            # As `cp *` writes them, but so does a solver that counts down, or has 0_25 and 0_5.
            return is_count or not (counts_down or re.search(r"\d\D\d", Path(names[0]).name))
    falls = sum(later < time for time, later in itertools.pairwise([*times, times[0]]))
    return is_count and falls > 1 and not (counts_down or _may_wrap(written))


def _may_wrap(written: Mapping[Path, int]) -> bool:
    """Whether, in the order of writing, the numbers go round a dial of ten or more."""
    if not (reading := _read(_COUNTS, written, "")):
        return False
    numbers = [int(reading.numbers[path][0]) for path in sorted(written, key=written.__getitem__)]
    steps = [later - one for one, later in itertools.pairwise(numbers)]
    if math.gcd(*(step - steps[0] for step in steps)) > max(max(numbers) - min(numbers), 9):
        return True
    # A solver that chooses its own time steps is a little late each time.
    turns = ([step % dial for step in steps] for dial in (24, 60) if max(numbers) <= dial)
    return any(2 * max(one) < 3 * min(one) for one in turns)


def check_none_is_missing(paths: list[Path]) -> None:
    """Of a short run's files, whose steps are neither counted nor timed."""
    if len(paths) < 3:
        return
    odd = paths[:2]
    for reading in filter(None, (_read(syntax, paths, "") for syntax in (_COUNTS, _REALS))):
        rows = [reading.numbers[path] for path in paths]
        gaps = [tuple(map(Decimal.__sub__, later, row)) for row, later in itertools.pairwise(rows)]
        # Times in names may be a little late, but a missing file doubles a gap.
        if all(2 * max(column) < 3 * min(column) for column in zip(*gaps)):
            return
        odd = paths[gaps.index(max(gaps)) :]
    raise BadInput(
        f"the run ended early, and its files are unevenly numbered, so one may be missing between "
        f"{odd[0]} and {odd[1]}.\n  If they are the study's steps all the same, add --any-times."
    )


def check_end_is_not_older(written: Mapping[Path, int], taken: Collection[Path]) -> None:
    """Than all before it, but for an initial state. It would be the end of a longer run."""
    paths, times = list(written), list(written.values())
    earliest: list[Any] = [*times[:1], *itertools.accumulate(times[1:], min)]
    latest: list[Any] = [*itertools.accumulate(reversed(times), max)][::-1]
    last_taken = max((at for at, path in enumerate(paths) if path in taken), default=0)
    for at in range(1, last_taken + 1):
        if latest[at] < earliest[at - 1] - _COPYING_NS:
            raise BadInput(
                f"{paths[at]} is older than {paths[at - 1]}, which comes before it, so it may be "
                "left from a trial, or from a try that went further.\n  Let the script remove such "
                f"files before it starts the solver. {_BY_NAME}"
            )


def _not_a_series(pattern: str, paths: list[Path]) -> BadInput:
    text = {path: _REALS.split(str(path))[::2] for path in paths}
    if odd := next((path for path in paths if text[path] != text[paths[0]]), None):
        problem = f"the names {paths[0]} and {odd} differ in more than their numbers"
    else:
        problem = f"names such as {paths[0]} and {paths[-1]} are not all numbered in one way"
    return BadInput(
        f"{problem}, so their order is not known.\n  Narrow the pattern {pattern}, as with [0-9]*."
    )
