"""Puts a series of files in the order of the numbers in their names.

Digits can be read in several ways: `1.10` comes before `1.9` as a time, and after it as a count.
Where the readings disagree, the pattern and the times at which the files were written must tell.
"""

from __future__ import annotations

import itertools
import re
from decimal import Decimal
from pathlib import Path
from typing import Iterable, Iterator, Mapping, NamedTuple

from quorra.errors import BadInput

_REALS = re.compile(r"(\d+\.\d+[eEdD][-+]\d{1,3}(?!\d)|\d+[eE][-+]\d{1,3}(?!\d)|\d+(?:\.\d+)?)")
_DECIMALS = re.compile(r"(\d+(?:\.\d+)?)")
_COUNTS = re.compile(r"(\d+)")
_POINT = re.compile(r"(?<=\d)p(?=\d)")  # as in 0p25
_MAY_BE_POINT = re.compile(r"(?<=\d)[^\d./](?=\d+(?!\D?\d))")  # as in 0_25
_ANY_SEPARATOR = re.compile(r"(?<=\d)[^\d./](?=\d)")  # as in 0_25_0, a time and a rank
_WITH_A_POINT = re.compile(r"\d+[.p]\d")
_MOST_PARTS_OF_A_DATE = 6


class OrderUnknown(BadInput):
    """More files may yet settle it."""


class _Reading(NamedTuple):
    numbers: dict[Path, tuple[Decimal, ...]]  # only those that differ among the names
    at_wildcard: bool  # a number begins just where the pattern's fixed text ends

    def order(self) -> list[Path]:
        return sorted(self.numbers, key=self.numbers.__getitem__)

    def other_orders(self) -> Iterator[list[Path]]:
        """Nothing in 01-02-2020 says which of its numbers comes first."""
        count = len(next(iter(self.numbers.values())))
        for places in itertools.permutations(range(count if count <= _MOST_PARTS_OF_A_DATE else 1)):
            yield sorted(self.numbers, key=lambda path: [self.numbers[path][i] for i in places])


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


def in_order(pattern: str, written: Mapping[Path, int]) -> list[Path]:
    """`written` has the time at which each file was last written. Raises BadInput."""
    if len(written) < 2:
        return list(written)
    fixed = re.split(r"[*?[]", str(Path(pattern)))[0]
    ways = [(_REALS, False), (_DECIMALS, False), (_COUNTS, False)]
    ends_in_point = re.search(r"\d\.$", fixed)
    if ends_in_point and any(_WITH_A_POINT.match(str(path), len(fixed)) for path in written):
        ways = [(_REALS, True), (_DECIMALS, True), *ways]  # as in case1.0.25
    readings = [one for way, apart in ways if (one := _read(way, written, fixed, apart=apart))]
    if not readings:
        raise _not_a_series(pattern, sorted(written))

    def as_written(order: list[Path]) -> bool:
        return all(written[one] <= written[other] for one, other in itertools.pairwise(order))

    orders = [reading.order() for reading in readings]
    meant = [order for order, reading in zip(orders, readings) if reading.at_wildcard][:1]
    meant = meant or [order for order in orders if as_written(order)] or orders
    rivals: Iterable[list[Path]] = meant
    # Copies have any times, so those count only if they bear out another reading in full.
    if not as_written(meant[0]):
        countdown = [meant[0][::-1]] if len(set(written.values())) == len(written) > 2 else []
        others = itertools.chain(countdown, *(reading.other_orders() for reading in readings))
        if pointed := _read(_DECIMALS, written, fixed, _ANY_SEPARATOR, apart=True):
            others = itertools.chain(others, [pointed.order()])
        rivals = itertools.chain(meant, filter(as_written, others))
    if (other := _read(_DECIMALS, written, fixed, _MAY_BE_POINT)) and as_written(other.order()):
        if other.at_wildcard or not any(reading.at_wildcard for reading in readings):
            rivals = itertools.chain(rivals, [other.order()])
    for rival in rivals:
        if pair := next((two for two in zip(meant[0], rival) if two[0] != two[1]), None):
            raise OrderUnknown(
                f"whether {pair[0]} or {pair[1]} comes first cannot be told from their names and "
                f"the times at which they were written.\n  In the pattern {pattern}, spell out all "
                "that precedes the step's number, as in case1.*.vtu. If the files are copies, "
                "keep their times, as cp -p does. Or else number them 1, 2, 3."
            )
    return meant[0]


def _not_a_series(pattern: str, paths: list[Path]) -> BadInput:
    text = {path: _REALS.split(str(path))[::2] for path in paths}
    if odd := next((path for path in paths if text[path] != text[paths[0]]), None):
        problem = f"the names {paths[0]} and {odd} differ in more than their numbers"
    else:
        problem = f"names such as {paths[0]} and {paths[-1]} are not all numbered in one way"
    return BadInput(
        f"{problem}, so their order is not known.\n  Narrow the pattern {pattern}, as with [0-9]*."
    )
