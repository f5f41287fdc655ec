"""What an array says that its numbers are, and whether a field may take them for its own."""

from __future__ import annotations

import functools
import math
import re
from typing import Any

import numpy as np

from quorra.feed import clock
from quorra.feed.decoding import Surroundings, Variable

# Each with its size, and its powers of length, time, pressure and temperature.
_LENGTH, _TIME = (1, 0, 0, 0), (0, 1, 0, 0)
_UNITS = {
    "m|met(er|re)s?|m(nn|aod|ahd|asl)": (1, _LENGTH),
    "km|kilomet(er|re)s?": (1e3, _LENGTH),
    "dm|decimet(er|re)s?": (1e-1, _LENGTH),
    "cm|centimet(er|re)s?": (1e-2, _LENGTH),
    "mm|millimet(er|re)s?": (1e-3, _LENGTH),
    "(us)?(ft|feet|foot)(us|navd|ngvd|msl)?": (0.3048, _LENGTH),
    "in|inch|inches": (0.0254, _LENGTH),
    "mps": (1, (1, -1, 0, 0)),
    "fps": (0.3048, (1, -1, 0, 0)),
    "kt|knots?": (1852 / 3600, (1, -1, 0, 0)),
    "mph": (0.44704, (1, -1, 0, 0)),
    "acres?": (4046.8564224, (2, 0, 0, 0)),
    "ha|hectares?": (1e4, (2, 0, 0, 0)),
    "l|lit(er|re)s?": (1e-3, (3, 0, 0, 0)),
    "cms|cumecs?": (1, (3, -1, 0, 0)),
    "cfs|cusecs?": (0.3048**3, (3, -1, 0, 0)),
    "pa|pascals?": (1, (0, 0, 1, 0)),
    "hpa|mbar": (100, (0, 0, 1, 0)),
    "kpa": (1e3, (0, 0, 1, 0)),
    "bar": (1e5, (0, 0, 1, 0)),
    "psf": (47.880259, (0, 0, 1, 0)),
    "psi": (6894.7573, (0, 0, 1, 0)),
    # These sizes only tell the scales apart.
    "k|kelvin": (1, (0, 0, 0, 1)),
    "degc|celsius": (2, (0, 0, 0, 1)),
    "degf|fahrenheit": (3, (0, 0, 0, 1)),
}
# Other powers are likelier to be of words that were misread, as in "m a.s.l.".
_KINDS = {_TIME, (0, 0, 1, 0), (0, 0, 0, 1)} | {
    (n, t, 0, 0) for n in (1, 2, 3) for t in (0, -1, -2)
}
_SPELLINGS = {
    r"^in +| since .*": "",
    r"\b(us|u\.s\.|international)[ _]+(survey[ _]+)?(?=f)": "",
    r"\b(cubic|cu) +([a-z]+)": r"\g<2>3",
    r"\b(square|sq) +([a-z]+)": r"\g<2>2",
    r"\b(c?m)s-1": r"\1 s-1",
    r"\blbf?/ft2": "psf",
}
_PLAIN_SIGNS = str.maketrans("¹²³⁻−", "123--", "^()[]{}")


@functools.cache
def _measure(units: str) -> tuple[float, tuple[int, ...]] | None:
    """Words that follow the units, as in "ft NAVD88", are passed over."""
    text = units.lower().translate(_PLAIN_SIGNS).replace(" per ", "/")
    text = re.sub(r"(°|deg(rees?)?)[ _]?([cf])[a-z]*", r"deg\3", text.replace("**", ""))
    for spelt, usual in _SPELLINGS.items():
        text = re.sub(spelt, usual, text)
    size, powers, has_ended = 1.0, np.zeros(4, int), False
    if factor := re.match(r"(\d+(\.\d+)?(e-?\d+)?) ", text):  # as in "0.01 m"
        size, text = float(factor[1]), text[factor.end() :]
    for mark, word, digits in re.findall(r"(/?)\s*([^\W\d]+|\d+)(-?\d+)?", text):
        known = next((it for spelt, it in _UNITS.items() if re.fullmatch(spelt, word)), None)
        if not known and (seconds := clock.seconds_in(word)):
            known = seconds, _TIME
        if (known and has_ended) or (mark and not known):
            return None
        has_ended = not known
        if known:
            power = int(digits or 1) * (-1 if mark else 1)
            size, powers = size * known[0] ** power, powers + np.multiply(known[1], power)
    return (size, tuple(powers)) if powers.any() else None


def is_known(units: str) -> bool:
    return bool(_measure(units))


def is_length(units: str) -> bool:
    return (_measure(units) or (0, ()))[1] == _LENGTH


def is_time(units: str) -> bool:
    return bool(clock.seconds_in(clock.split_units(units)[0]))


def are_unlike(units: str, others: str) -> bool:
    """Whether they are known, and differ in their size or in what they measure."""
    if not ((one := _measure(units)) and (other := _measure(others))):
        return False
    if one[1] != other[1]:
        return {one[1], other[1]} <= _KINDS
    return not math.isclose(one[0], other[0])


def units_of(around: Surroundings) -> str:
    """XMDF has them on the array's group, and HEC-RAS 5 under the name of the quantity."""
    array = around.array
    words = (one for one in map(array.text, array.attributes) if one.isalpha() and len(one) > 2)
    named = array.units() or around.as_variable().text("DatasetUnits")
    if not array.units() and is_length(named) and re.search("(?i)velocity[^/]*$", array.group):
        named += "/s"  # some of TUFLOW's XMDF files give only the length
    return named or next(filter(_measure, words), "")


def rows_of(array: Variable, count: int) -> list[tuple[str, str]]:
    """The name and the units of each row, if its attributes say that those are not steps."""
    keyed = {
        int(parts[1]): (parts[2], array.text(name))
        for name in array.attributes
        if (parts := re.fullmatch(r"Row (\d+):? *(.*)", name))
    }
    if keyed:
        return [keyed.get(row, (f"row {row}", "")) for row in range(count)]
    labels, units = [], [""] * count
    for name, value in array.attributes.items():
        words = array.words(name)
        if count > 1 and np.shape(value)[:1] == (count,) and np.asarray(value).dtype.kind in "SUO":
            width = len(words) // count
            if re.search("(?<!per )row|variable", name, re.IGNORECASE):
                labels = words[::width]
            if re.search("unit" + "|variable" * (width == 2), name, re.IGNORECASE):
                units = words[width - 1 :: width]
    return list(zip(labels, units))


def holds_classes(array: Variable, values: Any) -> bool:
    """By CF's flags. An array may also keep a few of those beside its measures."""
    if "flag_bounds" in array.attributes:
        return True
    flags = array.attributes.get("flag_values", ())
    if isinstance(flags, (str, bytes)):
        flags = np.array(re.findall(r"-?\d+", array.text("flag_values")), int)
    if np.size(flags) == 0:
        return len(array.text("flag_meanings").split()) > 1 and values.dtype.kind in "iu"
    # Dry cells may be in no class, and a measure may be 0 everywhere.
    numbers = np.ma.compressed(values)
    is_flag = np.isin(numbers, flags)
    is_dry = (numbers == 0) & (values.dtype.kind in "iu" and min(np.ravel(flags)) == 1)
    return np.size(flags) > 1 and bool((is_flag | is_dry).all())
