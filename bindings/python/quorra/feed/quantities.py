"""What an array says that its numbers are, and whether a field may take them for its own."""

from __future__ import annotations

import functools
import itertools
import math
import re
import unicodedata
from typing import Any

import numpy as np

from quorra.feed import clock, names
from quorra.feed.decoding import Variable

# Each with its size, and its powers of length, time, pressure and temperature.
_LENGTH, _TIME, RATIO = (1, 0, 0, 0), (0, 1, 0, 0), (0, 0, 0, 0)
_UNITS = {
    "m|m[eè]t(er|re|ro|ri|r)s?|м|米": (1, _LENGTH),
    "km|kilomet(er|re)s?": (1e3, _LENGTH),
    "dm|decimet(er|re)s?": (1e-1, _LENGTH),
    "cm|centimet(er|re)s?": (1e-2, _LENGTH),
    "mm|millimet(er|re)s?": (1e-3, _LENGTH),
    "um|microns?|micromet(er|re)s?": (1e-6, _LENGTH),
    "(us)?(ft|feet|foot)(us)?": (0.3048, _LENGTH),
    "in|inch|inches": (0.0254, _LENGTH),
    "mps": (1, (1, -1, 0, 0)),
    "fps": (0.3048, (1, -1, 0, 0)),
    "kph|kmh": (1 / 3.6, (1, -1, 0, 0)),
    "kts?|knots?": (1852 / 3600, (1, -1, 0, 0)),
    "mph": (0.44704, (1, -1, 0, 0)),
    "acres?": (4046.8564224, (2, 0, 0, 0)),
    "ha|hectares?": (1e4, (2, 0, 0, 0)),
    "l|lit(er|re)s?": (1e-3, (3, 0, 0, 0)),
    "cms|cumecs?": (1, (3, -1, 0, 0)),
    "cfs|cusecs?": (0.3048**3, (3, -1, 0, 0)),
    "pa|pascals?": (1, (0, 0, 1, 0)),
    "hpa|hectopascals?|mb|mbar|millibars?": (100, (0, 0, 1, 0)),
    "kpa|kilopascals?": (1e3, (0, 0, 1, 0)),
    "megapascals?": (1e6, (0, 0, 1, 0)),
    "bar": (1e5, (0, 0, 1, 0)),
    "n|newtons?": (1, (2, 0, 1, 0)),
    "kn|kilonewtons?": (1e3, (2, 0, 1, 0)),
    "j|joules?": (1, (3, 0, 1, 0)),
    "w|watts?": (1, (3, -1, 1, 0)),
    "kw|kilowatts?": (1e3, (3, -1, 1, 0)),
    "t|tonnes?": (1e3, (1, 2, 1, 0)),
    "kg|kilograms?": (1, (1, 2, 1, 0)),
    "g|grams?": (1e-3, (1, 2, 1, 0)),
    "mg|milligrams?": (1e-6, (1, 2, 1, 0)),
    "ug|micrograms?": (1e-9, (1, 2, 1, 0)),
    "psf": (47.880259, (0, 0, 1, 0)),
    "psi": (6894.7573, (0, 0, 1, 0)),
    "fraction|ratio": (1, RATIO),
    "percent(age)?|pct": (1e-2, RATIO),
    "permill?e?|ppth?|psu": (1e-3, RATIO),
    "ppm": (1e-6, RATIO),
    "ppb": (1e-9, RATIO),
    # These sizes only tell the scales apart.
    "k|degk|kelvins?": (1, (0, 0, 0, 1)),
    "degc|celsius": (2, (0, 0, 0, 1)),
    "degf|fahrenheit": (3, (0, 0, 0, 1)),
}
# What fields usually measure. In a label that may be anything, other powers are of misread words.
KINDS = {_TIME, (0, 0, 1, 0), (0, 0, 0, 1)} | {(n, t, 0, 0) for n in (1, 2, 3) for t in (0, -1, -2)}
# Each is a choice of the units of length, time and pressure that go together.
_SYSTEMS = [
    system
    for lengths, pressures in [
        ((1, 1e3, 1e-1, 1e-2, 1e-3), (1, 100, 1e3, 1e5)),
        ((0.3048, 0.0254), (47.880259, 6894.7573)),
    ]
    for system in itertools.product(lengths, (1, 60, 3600, 86400, 31556926), pressures)
]
# What a level is measured from, or a head is of. It may come before the unit, or be joined to it.
_DATUMS = (
    "(?:el|elev|elevation|level|rl|tp|op|dl|ü?nh?n|a?odn?|ah?d|asl|nap|cd|taw|ngf|navd|ngvd|a?msl"
    "|mllw|lat|snm|üm|slm|oh|pd|ign|dvr|bgl|wc|ws|ce|ca)"
)
_DEGREES = "deg(?:r[eé]e?s?)?|grad(?:i|os|en|er)?|graus"
_SPELLINGS = {
    r"^in +| since .*": "",
    rf"(?:°|{_DEGREES})[ .]*([cfk])(el[sc]ius|ent[ií]grad\w*|ahrenheit|elvins?)?\b": r"deg\1",
    # An angle, whatever it is measured from.
    rf"^(°|(deg[nt]|{_DEGREES})\b)(?![ .-]*(r|rankine|r[eé]aumur|days?|hours?)\b)[^/]*$": "deg",
    r"\bradians?\b": "rad",
    r"moles?\b": "mol",
    r"\bper (cent|mill?e?)\b": r"per\1",
    r"^(vol|wt)\W*(?=percent)": "",
    r"^(pss\W?(78)?|practical salinity.*|parts per thousand|0/00)$": "psu",
    r"^parts per ([mb])illion": r"pp\1",
    " per ": "/",
    r"^(1 ?/|per )": "/",
    r"(?<=[a-z]) (?=-\d$)": "",
    r"^([a-z])\.([a-z])\b": r"\1\2",  # as in "T.P. m"
    rf"^{_DATUMS}[ .+\d]*(?=(m|cm|ft|feet|met(er|re)s?)\b)": "",
    rf"^(m|ft|feet|foot){_DATUMS}\d*\b": r"\1",
    r"\b((us|u\.s\.|international|survey)[ -]+)+(?=f)": "",
    r"\b(ft|feet|foot)[ -]+us\b": r"\1",
    r"\b(cubic|cu) +([a-z]+)": r"\g<2>3",
    r"\b(square|sq) +([a-z]+)": r"\g<2>2",
    r"\b([cm]?m(?=[sh]-1)|([njw]|k?g)(?=m-[23]))": r"\1 ",
    r"\b([mk]?g) ?(n|p|c|o2)\b": r"\1",  # of that substance
    r"\blb[fs]?(/ft2| ft-2)": "psf",
    "^kn$": "knots",
    r"(?<=[a-z])[ .]([a-zü]\. ?)+[a-z]\b.*| ?h2o$": "",  # as in "m a.s.l."
    r"(?<=[a-z]) (above|below|from|relative|wrt|in|as) .*|,? positive .*": "",
    r"(?<=[a-z]) (counter|anti)?-?clockwise.*|(?<=[ms]) [nw]$": "",
    "^o?([cf])$": r"deg\1",
}
_NO_UNITS = re.compile(
    r"\W*([01]|none|n/?a|null|unknown|undefined|no ?units?|units?|\w+less|si|metric)?\W*"
)
_US_SYSTEM = re.compile(r"customary|english|imperial|\b(us|ft|feet|foot)\b")
_US_UNITS = (
    "ft",
    "in",
    "ft/s",
    "in/h",
    "ft2",
    "acre",
    "ft2/s",
    "ft3",
    "acre ft",
    "cfs",
    "psf",
    "psi",
)
_METRIC_SYSTEM = re.compile(r"\b(si|metric|met(er|re)s?)\b|^k?m$")
_METRIC_LENGTHS = "km", "m", "dm", "cm", "mm"
_OF_PLACES = re.compile("(?i)grid|xy|coord|horizontal|crs|projection")  # in an attribute's name
_PLAIN_SIGNS = str.maketrans("−–μ_", "--u ", "^()[]{}") | str.maketrans(
    {"%": " percent ", "‰": " permille "}
)


@functools.cache
def _usual_spelling(units: str) -> str:
    text = unicodedata.normalize("NFKC", units.replace("º", "°")).replace("MPa", "megapascal")
    text = re.sub(r"\b([mμun])M\b", r"\1molar", text)
    text = re.sub(
        r"(?<=/) ?\(([^()/]+)\)", lambda it: re.sub("[ *.·]+(?=[a-z])", "/", it[1]), text.lower()
    )
    text = text.translate(_PLAIN_SIGNS).replace("**", "").strip()
    for spelt, usual in _SPELLINGS.items():
        text = re.sub(spelt, usual, text)
    return text


def _unit_called(word: str) -> tuple[float, tuple[int, ...]] | None:
    if seconds := clock.seconds_in(word):
        return seconds, _TIME
    return next((it for spelt, it in _UNITS.items() if re.fullmatch(spelt, word)), None)


@functools.cache
def measure(units: str, whole: bool = False) -> tuple[float, tuple[int, ...]] | None:
    """Their size and powers. Unless they must be `whole`, words may follow, as in "ft NAVD88"."""
    twice = re.fullmatch(r"(.+?) *[\[(](.+)[\])]", units)  # as in "metres (m)"
    if twice and measure(twice[1], True) and measure(twice[1], True) == measure(twice[2], True):
        return measure(twice[1])
    text = _usual_spelling(units)
    if re.fullmatch(r"1(\.0*)?e-\d\d?|0\.0*1", text):
        return float(text), RATIO
    size, powers, has_begun, has_ended = 1.0, np.zeros(4, int), False, False
    if factor := re.match(r"(\d+(\.\d+)?(e-?\d+)?) ", text):  # as in "0.01 m"
        size, text = float(factor[1]), text[factor.end() :]
    for mark, word, digits in re.findall(r"(/?)\s*([^\W\d]+|\d+)(-?\d+)?", text):
        known = _unit_called(word)
        if (known and (has_ended or len(digits) > 2)) or ((mark or whole) and not known):
            return None
        has_ended = not known
        if known:
            has_begun, power = True, int(digits or 1) * (-1 if mark else 1)
            size, powers = size * known[0] ** power, powers + np.multiply(known[1], power)
    return (size, tuple(powers.tolist())) if has_begun else None


def size_in(system: tuple[float, ...], powers: Any) -> float:
    """Of that system's unit with those powers."""
    return math.prod(map(pow, system, map(float, powers)))


@functools.cache
def systems_of(size: float, powers: tuple[int, ...]) -> frozenset[tuple[float, ...]]:
    """Those that have such a unit."""
    return frozenset(it for it in _SYSTEMS if math.isclose(size_in(it, powers), size, rel_tol=1e-3))


def are_stated(units: str) -> bool:
    """Unlike "-", or "ft or m"."""
    return not (" or " in units or _NO_UNITS.fullmatch(re.sub("[%‰°º]", "sign", units.lower())))


def is_pure(units: str) -> bool:
    """Whether they say that it is a ratio of like things."""
    return bool(re.fullmatch(r"\W*[-1]\W*|\w+less", units.lower()))


def is_salinity(units: str) -> bool:
    """On the practical scale, whose numbers are labelled both as pure and as thousandths."""
    return _usual_spelling(units) == "psu"


def are_spelt_alike(units: str, others: str) -> bool:
    """Whether they have the same words and powers, as "mmol/m3" and "mmols metre-3" have."""
    if not (are_stated(units) and are_stated(others)):
        return True
    if _megas(units) & _millis(others) or _millis(units) & _megas(others):
        return False
    these, those = _factors_of(units), _factors_of(others)
    return _unspaced(these) == _unspaced(those) or _meanings(these) == _meanings(those)


def _factors_of(units: str) -> list[tuple[str, int]]:
    """Each word with its power. A leading number, as in "1e6 cells", counts as a word."""
    number, text = re.findall(r"(?s)^([\d.]+(?:e?[-+]?\d+)?)?(.*)", _usual_spelling(units))[0]
    factors = [(number, 1)] * (number not in ("", "1"))
    for mark, word, digits in re.findall(r"(/?)\s*(\d*[^\W\d]+)([-+]?\d+)?", text):
        factors.append((word, int(digits or 1) * (-1 if mark else 1)))
    return factors


def _unspaced(factors: list[tuple[str, int]]) -> str:
    return "".join(word + str(power) * (power != 1) for word, power in factors)


def _meanings(factors: list[tuple[str, int]]) -> list[tuple[str, int]]:
    """In any order, under any name of a known unit, and in the singular."""
    singular = functools.partial(re.sub, r"(?<=\w{3})s$", "")
    return sorted((str(_unit_called(word) or singular(word)), power) for word, power in factors)


def _megas(units: str) -> set[str]:
    """What follows each M that may mean a million. A long word in capitals does not show that."""
    rests = re.findall(r"\bM([A-Za-z]+)", units)
    return {it.lower() for it in rests if not (len(it) > 2 and it.isupper())}


def _millis(units: str) -> set[str]:
    """The same for each m, unless it begins a known unit, such as "metre"."""
    rests = (it.lower() for it in re.findall(r"\bm([A-Za-z]{1,3})(?![A-Za-z])", units))
    return {it for it in rests if not _unit_called(f"m{it}") and it not in ("ol", "ole", "ile")}


def is_length(units: str) -> bool:
    return (measure(units) or (0, ()))[1] == _LENGTH


def is_time(units: str) -> bool:
    return bool(clock.seconds_in(clock.split_units(units)[0]))


def are_unlike(units: str, others: str) -> bool:
    """Whether they are known, and differ in their size or in what they measure."""
    if not ((one := measure(units)) and (other := measure(others))):
        return False
    if one[1] != other[1]:
        return {one[1], other[1]} <= KINDS
    return not math.isclose(one[0], other[0])


def _are_only_units(text: str) -> bool:
    """Of one that may be anything. A short word, such as h, is likelier to be a name.

    An amount, such as 10 m, is likelier to be a resolution or a threshold.
    """
    is_short = len(text) < 3 and text not in ("m", "cm", "mm", "km", "ft", "Ft", "FT", "Pa")
    return (
        not is_short
        and not re.match(r"\W*\d", text)
        and (measure(text, whole=True) or (0, ()))[1] in KINDS
    )


def in_brackets(label: str) -> tuple[str, ...]:
    """The units at its end, as in "Depth [ft]", if it has any."""
    return tuple(filter(_are_only_units, re.findall(r"[\[(]([^\[(]+)[\])]\s*$", label)))


def in_name(name: str) -> tuple[str, ...]:
    """The units at the end of an array's name or title, as in depth_ft or "depth in feet"."""
    plain = re.findall(r"(?i)(?:_| in )(ft|feet|fps|ft/s|cfs|cm|mm|met(?:er|re)s)$", name)
    return in_brackets(name) or tuple(plain)


def units_of(array: Variable, groups: Variable) -> tuple[str, tuple[str, ...]]:
    """Those that it states, and else a Step's hints. `groups` has its groups' attributes.

    They may be on its group, or under the name of the quantity, or be given for the whole file.
    """
    named = array.units() or groups.text("DatasetUnits")
    if not array.units() and is_length(named) and re.search("(?i)velocity[^/]*$", array.group):
        named += "/s"  # some of TUFLOW's XMDF files give only the length
    is_list = any(
        np.size(it) > 1 for name, it in array.attributes.items() if name.lower() == "units"
    )
    if are_stated(named) and not is_list:
        return named if measure(named) else "".join(in_brackets(named)) or named, ()
    texts = (name for name, it in array.attributes.items() if np.ravel(it).dtype.kind in "SUO")
    words = [word for name in texts if not _OF_PLACES.search(name) for word in array.words(name)]
    hints = [*dict.fromkeys(filter(_are_only_units, words))]
    if len(hints) == 1 and not is_time(hints[0]):  # which may be its interval
        return hints[0], ()
    hints += [one for word in words for one in in_brackets(word)]
    hints += in_name(array.text("long_name"))
    systems = (groups.text(name).lower() for name in groups.attributes if _is_for_all(name))
    kinds = {known[1] for known in map(measure, hints) if known}  # its own labels come first
    allowed = (one for system in systems for one in _units_in(system))
    hints += (one for one in allowed if (measure(one) or (0, ()))[1] not in kinds)
    return named * (named == "1" and not hints), tuple(hints)


def _units_in(system: str) -> tuple[str, ...]:
    """Those that a label of a whole group allows. Metres there may be only its coordinates'."""
    if _US_SYSTEM.search(system):
        return _US_UNITS
    if _METRIC_SYSTEM.search(system):
        return _METRIC_LENGTHS
    return (system,) * (_are_only_units(system) and not is_time(system))


def _is_for_all(attribute: str) -> bool:
    return bool(re.fullmatch("(systemof|length|vertical)?units?(system)?", names.plain(attribute)))


def rows_of(array: Variable, count: int) -> list[tuple[str, str]]:
    """The name and the units of each row, if its attributes say that those are not steps."""
    keyed = {
        int(parts[1]): (parts[2], array.text(name)) if parts[2] else (array.text(name), "")
        for name in array.attributes
        if (parts := re.fullmatch(r"Row ?(\d+):? *(.*)", name))
    }
    if keyed:
        return [keyed.get(row, (f"row {row}", "")) for row in range(count)]
    labels, units = [], [""] * count
    for name, value in array.attributes.items():
        words = array.words(name)
        if count > 1 and np.shape(value)[:1] == (count,) and np.asarray(value).dtype.kind in "SUO":
            width = len(words) // count
            may_be_columns = array.stored.shape.count(count) > 1 and not any(map(is_time, words))
            if re.search("(?<!per )row" + "|variable" * (not may_be_columns), name, re.IGNORECASE):
                labels = words[::width]
            if re.search("unit" + "|variable" * (width == 2), name, re.IGNORECASE):
                units = words[width - 1 :: width]
    return list(zip(labels, units))


def holds_classes(array: Variable, values: Any) -> bool:
    """By CF's flags. An array may also keep a few of those beside its measures."""
    if not {"flag_bounds", "flag_values", "flag_meanings"} & array.attributes.keys():
        return False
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
