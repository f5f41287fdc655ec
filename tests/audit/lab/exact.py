"""What the lab's solvers sent, and its exact statistics."""

from typing import Any

import numpy as np

U = np.uint64


def mix(x):
    x = x + U(0x9E3779B97F4A7C15)
    x = (x ^ (x >> U(30))) * U(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> U(27))) * U(0x94D049BB133111EB)
    return x ^ (x >> U(31))


def sent(nonces, field, steps, cells):
    """As solver.c makes them, in the order [run][step][cell]."""
    place = (U(ord(field[0])) << U(56)) + (steps.astype(U)[:, None] << U(32)) + cells.astype(U)
    u = (mix(nonces[:, None, None] ^ mix(place)) >> U(11)).astype(float) / 2.0**53
    if field == "flow":  # it rises with the run's inflow, in every cell
        return (nonces >> U(48)).astype(float)[:, None, None] / 32768 + u / 16
    kinds = [
        u,
        0 * u,
        1.0 * (u < 0.5),
        np.floor(u * 7),
        np.where(u < 0.6, 0, u),
        1 / (u + 0.001) - 5,
    ]
    return np.choose(np.broadcast_to(cells // 24 % 6, u.shape), kinds)


def weighted(name: str, values: Any, rates: Any, missing: float = 0) -> Any:
    """As docs/guide/hazard-maps.md defines it, if the `missing` rate were above every value."""
    kind, _, number = name.partition(":")
    if kind in ("mean", "sd"):
        mean = np.average(values, 0, rates)
        return mean if kind == "mean" else np.average((values - mean) ** 2, 0, rates) ** 0.5
    if kind in ("exceed", "rate"):
        share = np.average(values > float(number), 0, rates)
        return share if kind == "exceed" else share * rates.sum() + missing
    if kind in ("min", "max"):
        return getattr(values, kind)(0)
    order = np.argsort(-values if kind == "level" else values, 0)
    sums = np.cumsum(rates[order], 0)
    if kind == "level" and missing * int(number) >= 1:
        return np.inf
    reached = (
        (sums + missing) * int(number) >= 1 if number else sums * 100 >= int(kind[1:]) * sums[-1]
    )
    found = np.take_along_axis(np.take_along_axis(values, order, 0), reached.argmax(0)[None], 0)[0]
    return np.where(reached[-1], found, np.nan)
