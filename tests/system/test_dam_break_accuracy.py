"""The estimator on real solver output."""

from pathlib import Path

import numpy as np
import pytest
from support.reference import PERCENTILES, exact_quantiles, reference_readings

DATA = Path(__file__).resolve().parents[1] / "data" / "dambreak.npz"


@pytest.mark.parametrize("field", ["alpha", "p", "u"])
def test_real_fields_are_within_the_stated_errors(field: str) -> None:
    with np.load(DATA) as arrays:
        values, cells = arrays[field], arrays["cell"]
    statistics = [("percentile", float(percentile)) for percentile in PERCENTILES]
    estimate, lower, upper, bound = reference_readings(values, cells, 0, statistics)

    exact = exact_quantiles(values)
    assert np.all((lower <= exact) & (exact <= upper))
    level = np.array(PERCENTILES)[:, None] / 100
    below = (values[:, None] < np.nextafter(estimate, -np.inf)).mean(axis=0)
    up_to = (values[:, None] <= np.nextafter(estimate, np.inf)).mean(axis=0)
    error = np.maximum(0, np.maximum(below - level, level - up_to))
    assert np.all(error <= bound + 1e-12)
    assert error.mean() <= 0.002 and error.max() <= 0.03 and bound.max() <= 0.10
