"""A weighted study, and its maps by the definitions of docs/guide/hazard-maps.md, in NumPy."""

from typing import Any

import numpy as np
import xarray

from support.cluster import Cluster, MakeCluster, merged
from support.given_values import csv
from support.synthetic import Array

RUNS, STEPS, CELLS = 120, 2, 600
PERIODS = [0.01, 2, 10, 100, 10_000]
DEPTH: dict[str, Any] = {"keep_values": True, "moments": True, "sampling_error": True}
_RANDOM = np.random.default_rng(4)
RATES = {"today": 10 ** _RANDOM.uniform(-7, -1, RUNS)}
RATES["wetter"] = RATES["today"] ** 0.8 * (np.arange(RUNS) % 11 > 0)
_DEPTHS = -np.log10(RATES["today"])[:, None, None] + _RANDOM.normal(size=(RUNS, STEPS, CELLS))
# Rarer events are deeper. Some values are negative, many are equal, and the last cells stay dry.
VALUES = np.where(_DEPTHS > np.linspace(-3, 13, CELLS), np.round(_DEPTHS * 16) / 16 - 2, 0)


def hazard_study(make_cluster: MakeCluster, **changes: Any) -> Cluster:
    study = {
        "cells": CELLS,
        "steps": STEPS,
        "return_periods": PERIODS,
        "thresholds": [0, 1.5],
        "gauges": [200],
        "mesh": {"shape": [30, 20]},
        "weights": {"table": "rates.csv", "columns": list(RATES)},
        "fields": {"depth": DEPTH},
        "runs": {"count": RUNS},
    }
    cluster = make_cluster(merged(study, changes))
    (cluster.home / "rates.csv").write_text(csv(RATES))
    return cluster


def level(values: Array, rates: Array, period: float, missing: float = 0) -> Array:
    wanted = (1 - 1e-6) / period - missing
    if not 0 < wanted <= rates.sum():
        return np.full(values.shape[1:], np.inf if wanted <= 0 else np.nan)
    order = np.argsort(-values, axis=0)
    first = (rates[order].cumsum(axis=0) >= wanted).argmax(axis=0)
    return np.take_along_axis(values, np.take_along_axis(order, first[None], 0), 0)[0]


def percentile(values: Array, weights: Array, p: float) -> Array:
    order = np.argsort(values, axis=0)
    first = (weights[order].cumsum(axis=0) * 100 >= p * weights.sum()).argmax(axis=0)
    return np.take_along_axis(values, np.take_along_axis(order, first[None], 0), 0)[0]


def check_set(maps: xarray.Dataset, all_rates: Array, withdrawn: Any = ()) -> None:
    """Every map of one set of weights."""
    same, near = np.testing.assert_array_equal, np.testing.assert_allclose
    runs = maps.run.values
    same(maps.run_weight, np.where(np.isin(runs, withdrawn), 0, all_rates[runs]))
    runs = runs[maps.run_weight.values > 0]
    values, rates, missing = VALUES[runs], all_rates[runs], np.delete(all_rates, runs).sum()
    near([maps.counted_rate, maps.missing_rate], [rates.sum(), missing], rtol=1e-14)
    same(maps.depth_level, [level(values, rates, one) for one in PERIODS])
    same(maps.depth_level_upper, [level(values, rates, one, missing) for one in PERIODS])
    same(maps.depth, [percentile(values, rates, p) for p in maps.percentile.values])
    same(maps.depth_at_gauges, maps.depth.sel(cell=[200]))
    same([maps.depth_min, maps.depth_max], [values.min(axis=0), values.max(axis=0)])
    above = np.array([np.tensordot(rates, values > one, 1) for one in maps.threshold.values])
    near(maps.depth_rate, above, rtol=1e-7)
    near(maps.depth_exceedance, above / rates.sum(), rtol=1e-7)
    mean = np.average(values.astype(np.longdouble), 0, rates.astype(np.longdouble))
    m2, m3, m4 = (np.average((values - mean) ** power, 0, rates) for power in (2, 3, 4))
    varies = np.ptp(values, axis=0) > 0
    with np.errstate(invalid="ignore"):
        moments = {
            "mean": mean,
            "sd": m2**0.5,
            "skewness": m3 / m2**1.5,
            "kurtosis": m4 / m2**2,
        }
    for name, right in moments.items():
        error = abs(maps[f"depth_{name}"].values - right)[varies]
        margin = maps[f"depth_{name}_margin"].values[varies]
        assert (error <= margin).all() and np.median(margin / abs(right[varies])) < 1e-4, name
    assert np.isnan(maps.depth_skewness.values[~varies]).all()
    known = maps.sel(return_period=[one for one in PERIODS if one * rates.sum() > 1])
    assert (known.depth_level_confidence_lower <= known.depth_level).all()
    assert (known.depth_level_confidence_upper >= known.depth_level_upper).all()


def check_maps(maps: xarray.Dataset, rates: dict[str, Array] = RATES, withdrawn: Any = ()) -> None:
    assert maps.depth_level.dims == ("weights", "return_period", "step", "cell")
    for name, column in rates.items():
        check_set(maps.sel(weights=name), column, withdrawn)
