"""Judges a field that has an `absolute_error` by value, as docs/reference/accuracy.md promises."""

from typing import Any, Mapping

import numpy as np

from support.reference import Array, exact_quantiles

Field = Mapping[str, Any]  # as in /v1/study


def is_binned(field: Field) -> bool:
    return field.get("absolute_error") is not None


def allowed_error(field: Field, values: Array) -> Array:
    """The field's own, or the rounding of a double to its precision if that is more."""
    size = abs(np.where(np.isfinite(values), values, 0))
    stated = np.maximum(field["absolute_error"], (field["relative_error"] or 0) * size)
    return np.maximum(stated, np.spacing(size.astype(field["precision"])))


def within_error(field: Field, shown: Array, exact: Array) -> Array:
    """0 and "never" are exact, and nothing else is taken for them."""
    with np.errstate(invalid="ignore"):
        near = (shown == exact) | (abs(shown - exact) <= allowed_error(field, exact))
    return near & ((shown == 0) == (exact == 0))


def misses_its_error(field: Field, percentiles: list[float], shown: Array, sent: Array) -> Array:
    """By cell. `shown` is [statistic, plane, cell]: percentiles, then perhaps the extremes."""
    exact = np.vstack([exact_quantiles(sent, percentiles), sent.min(axis=0), sent.max(axis=0)])
    estimate, lower, upper = shown[: len(exact), :3].astype(float).transpose(1, 0, 2)
    exact = exact[: len(estimate)]
    with np.errstate(invalid="ignore"):
        narrow = (lower == upper) | (upper - lower <= 2.02 * allowed_error(field, estimate))
    right = within_error(field, estimate, exact) & (lower <= exact) & (exact <= upper) & narrow
    return ~right.all(axis=0)
