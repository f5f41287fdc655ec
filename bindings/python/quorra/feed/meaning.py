"""Follows the units that files state through all arithmetic, to each field that shows the values.

A result is a set of terms: whatever was added or chosen to make it. Each term that measures what
the field does, or that a constant may have made do so, must be in the field's units. See
journal/feed-checks.md.
"""

from __future__ import annotations

import functools
import itertools
import math
from typing import Any, Iterable, NamedTuple

import numpy as np

from quorra.errors import BadInput
from quorra.feed import quantities
from quorra.feed.output import Step

# In the order of Formula::Operation, in src/study/formula.h, with their numbers of operands.
_OPERATIONS = [
    (word[:-2], int(word[-1]))
    for word in """number:0 input:0 +:2 -:2 *:2 /:2 ^:2 negate:1 <:2 <=:2 >:2 >=:2 ==:2 !=:2 and:2
    or:2 not:1 abs:1 sqrt:1 exp:1 log:1 log10:1 sin:1 cos:1 atan2:2 floor:1 hypot:2 min:2 max:2
    where:3""".split()
]
_SUMS = {"+", "-", "negate", "abs", "floor", "hypot", "min", "max", "where"}
_COMPARISONS = {"<", "<=", ">", ">=", "==", "!=", "atan2"}
_ROUGH_FACTOR = 0.02  # as 0.3 is, for a foot
_MOST_CASES = 256
_DENSITY = (-2, 2, 1, 0)  # as powers


class Term(NamedTuple):
    """By default, one of which nothing is known."""

    sizes: frozenset[float] = frozenset([1.0])  # that its unit may have, since a factor may convert
    powers: tuple[float, ...] = (0, 0, 0, 0)
    is_open: bool = True  # a factor without units, such as 9.81, may have changed its powers
    told: tuple[str, ...] = ()  # what the files say of its arrays
    units: str = ""  # if it is one array, as it is
    classes: str = ""  # the array whose class numbers it is
    is_unread: bool = False  # its file states units that are not known
    number: float | None = None
    systems: frozenset[tuple[float, ...]] = frozenset()  # of its arrays' units
    is_hint: bool = False  # one of several readings that a file's labels allow
    unit: float = 1  # the size of its arrays' units, taken together
    factor: float = 1  # its numbers, taken together


Terms = frozenset[Term]
_UNKNOWN = frozenset([Term()])


@functools.cache
def _term_in(units: str) -> Term | None:
    if not (known := quantities.measure(units)):
        return None
    size, powers = known
    sizes = frozenset([size, 1.0] if quantities.is_salinity(units) else [size])
    systems = quantities.systems_of(size, powers) if any(powers) else frozenset()
    return Term(sizes, powers, is_open=False, units=units, systems=systems, unit=size)


def terms_of(what: str, step: Step) -> Terms:
    """Of the array that is called `what` in messages."""
    told = (f"{what} is in {step.units}",) * bool(step.units)
    own = _term_in(step.units) or Term(units=step.units)
    own = own._replace(told=told, classes=what * step.is_classes)
    if not own.is_open:
        return frozenset([own])
    own = own._replace(is_unread=quantities.are_stated(step.units))
    hinted: dict[Any, Term] = {}
    for hint in () if step.units else step.hints:
        if known := quantities.measure(hint):
            told = (f"{what} is in {hint}, by its file's labels",)
            term = hinted.get(known[1], Term(frozenset(), known[1], told=told, is_hint=True))
            systems = term.systems | quantities.systems_of(*known)
            hinted[known[1]] = term._replace(sizes=term.sizes | {known[0]}, systems=systems)
    return frozenset([own, *hinted.values()])


def _are_apart(sizes: Iterable[float], others: Iterable[float]) -> bool:
    pairs = itertools.product(sizes, others)
    return not any(math.isclose(*two, rel_tol=_ROUGH_FACTOR) for two in pairs)


def _differ_in_size(one: Term, other: Term) -> bool:
    are_known = any(one.powers) or not (one.is_open or other.is_open)
    return one.powers == other.powers and are_known and _are_apart(one.sizes, other.sizes)


def sum_of(parts: Iterable[Terms]) -> Terms:
    """Raises BadInput if they measure one thing in two units."""
    parts = list(parts)
    for these, those in itertools.combinations(parts, 2):
        for one, other in itertools.product(these, those):
            if _differ_in_size(one, other):
                raise BadInput(
                    f"{', and '.join(dict.fromkeys(one.told + other.told))}, so they cannot be "
                    "combined.\n  Convert one in the expression, as with * 0.3048."
                )
    terms = frozenset().union(*parts)
    return frozenset(one for one in terms if one.number is None) or _UNKNOWN


def _power(term: Term, exponent: float | None) -> Term:
    if exponent is None:
        return Term()
    sizes = frozenset(float(np.power(size, exponent)) for size in term.sizes)
    powers = tuple(round(power * exponent, 6) for power in term.powers)
    number = None if term.number is None else float(np.power(term.number, exponent))
    unit, factor = np.power([term.unit, term.factor], exponent).tolist()
    term = term._replace(sizes=sizes, powers=powers, number=number, unit=unit, factor=factor)
    return term._replace(units="", classes="")


def _product(one: Term, other: Term) -> Term:
    sizes = frozenset(float(f"{a * b:.9g}") for a in one.sizes for b in other.sizes)
    if len(sizes) > _MOST_CASES or one.powers[-1] or other.powers[-1]:
        return Term()
    numbers = [it.number for it in (one, other) if it.number is not None]
    return Term(
        sizes,
        tuple(round(a + b, 5) for a, b in zip(one.powers, other.powers)),
        one.is_open or other.is_open,
        tuple(sorted({*one.told, *other.told})),
        classes=(one.classes or other.classes) * len(numbers),
        # Only the user knows what a factor, or another quantity, makes of such units.
        is_unread=(one.is_unread or other.is_unread) and not (numbers or (one.told and other.told)),
        number=math.prod(numbers) if len(numbers) == 2 else None,
        systems=one.systems | other.systems,
        is_hint=one.is_hint or other.is_hint,
        unit=one.unit * other.unit,
        factor=one.factor * other.factor,
    )


def _number(value: float) -> Terms:
    factor = abs(value or 1)
    return frozenset([Term(frozenset([1.0, 1 / factor]), number=value, factor=factor)])


def _result(operation: str, operands: list[Terms]) -> Terms:
    numbers = [next(iter(one)).number for one in operands]
    if operation == "negate" and numbers[0] is not None:
        return _number(-numbers[0])
    if operation in ("+", "-") and any(numbers):  # which may turn kelvins into degrees
        operands = [frozenset(Term() if it.powers[-1] else it for it in one) for one in operands]
    if operation in _SUMS:
        return sum_of(operands[-2:])
    if operation in ("^", "sqrt"):
        return frozenset(_power(one, [*numbers, 0.5][1]) for one in operands[0])
    if operation in ("*", "/") and math.prod(map(len, operands)) <= _MOST_CASES:
        others = [_power(one, -1.0) if operation == "/" else one for one in operands[1]]
        return frozenset(_product(one, other) for one in operands[0] for other in others)
    if operation in _COMPARISONS:
        sum_of(operands)
    return _UNKNOWN


def through(formula: dict[str, Any], inputs: list[Terms]) -> Terms:
    """`formula` is as src/cli/feed.cpp describes it."""
    stack: list[Terms] = []
    for code, operand in formula["program"]:
        operation, count = _OPERATIONS[code]
        if count == 0:
            stack.append(inputs[int(operand)] if operation == "input" else _number(operand))
        else:
            with np.errstate(all="ignore"):
                stack[-count:] = [_result(operation, stack[-count:])]
    return stack[0]


def _coefficient_converts(one: Term, size: float) -> bool:
    """Whether its size shows that, as with the 1380 that gives a weir's flow in l/s.

    Only a large conversion shows, by leaving a coefficient that is much nearer to 1.
    """
    with np.errstate(all="ignore"):
        given, needed = np.log10([one.factor, one.unit / size])
    return bool(not one.is_hint and abs(needed) > 1.9 and abs(given) - abs(given - needed) >= 1)


def _beyond_constants(terms: Terms, size: float, powers: tuple[int, ...]) -> set[Term]:
    """Those that no constant brings to that unit, if it is in the field's system or the arrays'.

    So v^2 / 19.62 is in metres if v is in m/s, and is not if v is in ft/s.
    """
    ours = quantities.systems_of(size, powers)

    def misfits(one: Term) -> bool:
        if (one.powers[0], one.powers[2]) == (-1, 1):  # a kg/m2 may be a mm of water
            depths = frozenset(it / 1000 for it in one.sizes)
            water = Term(depths, tuple(np.subtract(one.powers, _DENSITY)))
            if water.powers == powers or not misfits(water):
                return misfits(water)
        lacking = np.subtract(powers, one.powers)
        if lacking.any() and _coefficient_converts(one, size):
            return False
        factors = {quantities.size_in(system, lacking) for system in ours | one.systems}
        return _are_apart((own * factor for own in one.sizes for factor in factors), [size])

    judged = {it for it in terms if ours and it.is_open and any(it.powers[:-1]) and not powers[-1]}
    wrong, hints = set(filter(misfits, judged)), {one for one in judged if one.is_hint}
    return wrong if hints <= wrong else wrong - hints


def _as_water(one: Term, powers: tuple[float, ...]) -> Term:
    """With those powers, if water's density gives them: a kg/m2 is a mm, and a ppm is a mg/l."""
    for way in (1, -1) * (not one.is_open):
        if tuple(np.add(one.powers, np.multiply(_DENSITY, way))) == powers:
            return one._replace(
                sizes=frozenset(it * 1000**way for it in one.sizes), powers=powers
            )
    return one


def _is_other_kind(one: Term, field: Term) -> bool:
    """A formula may leave out a coefficient of 1, such as water's density in t/m3."""
    if one.is_open or field.is_open or _as_water(one, field.powers).powers == field.powers:
        return False
    is_whole = all(float(power).is_integer() for power in one.powers)
    return bool(one.units) or (is_whole and field.powers in quantities.KINDS)


def _is_unlike(one: Term, terms: Terms, field: Term) -> bool:
    """Whether that one of the terms is plainly not in the field's units."""
    # A hazard such as max(h, h * v) has terms of several kinds.
    rivals = terms if any(it.told and not it.units for it in terms) else [one]
    # Many files say "1" of whatever they have no units for, but none of a percentage.
    is_fraction = one.units == "1" and (field.unit, field.powers) == quantities.measure("%")
    return (
        all(_is_other_kind(it, field) for it in rivals)
        or _differ_in_size(_as_water(one, field.powers), field)
        or (one.is_unread and not quantities.is_pure(field.units))
        or is_fraction
    )


def check(terms: Terms, field: str, units: str) -> None:
    """Raises BadInput unless the field may show them as being in `units`."""
    known, ours = quantities.measure(units), _term_in(units)
    misfits = _beyond_constants(terms, *known) if known and known[1] in quantities.KINDS else set()
    if quantities.is_pure(units):
        ours = Term(is_open="-" in units, units=units)  # a dash may only mean that none are given
        misfits = _beyond_constants(terms, 1, quantities.RATIO)
        ratios = (it for it in terms if not any(it.powers) and (it.systems or not it.is_open))
        misfits |= {it for it in ratios if _are_apart(it.sizes, [1])}
    elif not known and quantities.are_stated(units) and "class" not in units.lower():
        if not any(quantities.are_spelt_alike(it.units, units) for it in terms):
            misfits = set(terms)
    for one in sorted(terms, key=lambda it: (np.abs(it.powers).sum(), it.told)):
        if one.classes and "class" not in units.lower() and (known or any(one.powers)):
            raise BadInput(
                f"{one.classes} holds the numbers of classes, by its flags, and they would be "
                f"mapped as {units or one.units}.\n  Send an array of the values "
                'themselves. To map the numbers, give the field units = "class".'
            )
        if one in misfits or (ours and _is_unlike(one, terms, ours)):
            raise BadInput(
                f"{', and '.join(one.told)}, and the maps would show it as {units}.\n  Give "
                + (f"'{field}' units = \"{one.units}\"" if one.units else f"'{field}' those units")
                + f", or let the solver write {units}, or multiply by the factor that converts "
                "them, as in =h * 0.3048."
                + " If a constant converts too, write that apart, as 1.38 * 1000 for 1380."
                * (one in misfits and one.is_open and not one.units)
            )


def check_made_fields(made: list[list[Any]], sent: dict[str, Terms]) -> None:
    """`made` has the name, units and formula of each field that is made from others, in order."""
    found = dict(sent)
    for field, units, formula in made:
        found[field] = through(formula, [found.get(name, _UNKNOWN) for name in formula["names"]])
        check(found[field], field, units)
