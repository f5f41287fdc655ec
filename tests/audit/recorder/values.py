"""What the audit's solvers send. Each attempt has its own values, so none can pass for another."""

import hashlib
import random
from array import array
from typing import Callable, Iterable, Sequence

POISON = 1e30
# Some of its cells spread out as the run's id grows, which only `order = "any"` allows for.
SWEPT_FIELD = "swept"
# Some of its cells are 0 or 1, by the run's first input and by chance. Logging cannot round those.
GATE_FIELD = "gate"
# It is all noise, so its true percentiles are known.
NOISE_FIELD, NOISE_WIDTH = "noise", 2**32
# Fields whose names begin so are a few metres deep, and are 0 outside a run's footprint.
FLOOD = "flood_"
INPUTS = ("inflow", "roughness")
Stretch = Callable[[Sequence[int]], list[float]]

# Each makes one stretch of cells from their noise.
STRETCHES: dict[str, Stretch] = {
    "dry": lambda cells: [0] * len(cells),
    "constant, and not a float": lambda cells: [0.1] * len(cells),
    "wet up to a front": lambda cells: wet_up_to(cells, cells[0] % (len(cells) + 1)),
    "flooded by a rare run": lambda cells: wet_up_to(cells, 999 * (cells[0] % 100 == 0)),
    "level": lambda cells: [cells[0]] * len(cells),
    "wet in spots": lambda cells: [0 if value % 16 else value for value in cells],
    "whole numbers": lambda cells: [value % 7 - 3 for value in cells],
    "finer than float32": lambda cells: [101325 + value * 1e-11 for value in cells],
    "noise": list,
}


def wet_up_to(cells: Sequence[int], front: int) -> list[float]:
    return [abs(value) if cell < front else 0 for cell, value in enumerate(cells)]


def salt_of(run: int, attempt: int) -> str:
    return f"{run}/{attempt}"


def inputs_of(run: int) -> list[float]:
    """Independent, and uniform from 0 to 1."""
    return [random.Random(f"{run}/{name}").random() for name in INPUTS]


def sends_floats(salt: str) -> bool:
    return random.Random(salt).random() < 0.5


def footprint_of(run: int, cells: int) -> range:
    """Of a flood. One run in three reaches only some of the cells."""
    ends = sorted(random.Random(run).sample(range(0, cells, max(cells // 40, 1)), 2))
    return range(*ends) if run % 3 == 2 else range(cells)


def values_of(salt: str, field: str, step: int, cells: int) -> "array[float]":
    if not field.startswith(FLOOD):
        return _stretches(salt, field, step, cells)
    # Steps come in pairs that differ little, so that their codes are sent as changes.
    values, rise = _stretches(salt, field, step // 2, cells), 0.013 * (step % 2)
    scale = 1e20 if random.Random(salt).randrange(50) == 0 else 2**-29  # some runs diverge
    reached = footprint_of(int(salt.partition("/")[0]), cells)
    inside = [v and (v * scale if abs(v) > 2e5 else v) + rise for v in values[: reached.stop]]
    depths = [0] * reached.start + inside[reached.start :] + [0] * (cells - reached.stop)
    return array(values.typecode, depths)


def _stretches(salt: str, field: str, step: int, cells: int) -> "array[float]":
    """One step in three is all noise. The others have stretches longer than a shard, or shorter."""
    name = f"{salt}/{field}/{step}"
    noise = array("i", hashlib.shake_128(name.encode()).digest(4 * cells))
    values = array("f" if sends_floats(salt) else "d")
    if step % 3 == 1 or field == NOISE_FIELD:
        values.fromlist([*noise])
        return values
    length = -(-cells // len(STRETCHES)) if step % 3 == 0 else min(cells // 8, 53)
    kinds = list(STRETCHES.values())
    run = int(salt.partition("/")[0])
    if field == GATE_FIELD:
        sill = (0.5 - inputs_of(run)[0]) * 2**34
        kinds.insert(4, lambda cells: [value > sill for value in cells])
    elif field == SWEPT_FIELD:
        kinds.insert(4, lambda cells: [(-1) ** run * run + value / 2**31 for value in cells])
    for index, first in enumerate(range(0, cells, length)):
        values.fromlist(kinds[index % len(kinds)](noise[first : first + length]))
    return values


def digest(numbers: Iterable[float]) -> str:
    return hashlib.sha256(repr(list(numbers)).encode()).hexdigest()[:16]
