"""The report begins with both errors of every kind of field, in its own units."""

import re
from itertools import product
from typing import Any

import numpy as np
import pytest
from scipy.stats import binom

from support.cluster import Cluster, MakeCluster
from support.given_values import csv, give_solver, saved
from support.synthetic import Array

RUNS, STEPS, CELLS = 100, 3, 300
WILD_CELL, WILD_STEP = 211, 1
FIGURES = r"([\d.e+-]+)(?: [ms])? +([\d.e+-]+)(?: [ms])? *(?:cell (\d+)(?:, step (\d+))?)?"


def floods() -> Array:
    values = np.random.default_rng(3).lognormal(sigma=0.5, size=(RUNS, STEPS, CELLS))
    values[:, WILD_STEP, WILD_CELL] *= 20
    values[..., :160] = 0  # so the median over all cells would be 0
    return values.astype("f4")


def report_of(make_cluster: MakeCluster, study: dict[str, Any], **files: str) -> Cluster:
    cluster = make_cluster({"cells": CELLS, "steps": STEPS, "runs": {"count": RUNS}} | study)
    for name, text in files.items():
        (cluster.home / f"{name}.csv").write_text(text)
    give_solver(cluster, floods())
    printed = cluster.run().stdout
    assert re.search(r"0 failed\.\n\nHow far off could the maps be\?", printed)
    return cluster


def rows_of(cluster: Cluster, title: str) -> dict[str, str]:
    table = (cluster.dir / "report.txt").read_text().split(f"\n{title}\n")[1].split("\n\n")[0]
    return dict(re.findall(r"^  (\S+) +(.*)$", table, re.MULTILINE))


def ranks(percentile: float, runs: int) -> tuple[int, int]:
    lower, upper = binom.ppf([0.025, 0.975], runs, percentile / 100).astype(int)
    return lower, upper + 1


def sampling_errors(values: Array, percentile: float) -> tuple[Array, Array]:
    """The exact percentiles, and their distances to the further end of the 95% interval."""
    ordered, (lower, upper) = np.sort(values.astype(float), axis=0), ranks(percentile, len(values))
    exact = np.quantile(ordered, percentile / 100, axis=0, method="inverted_cdf")
    return exact, np.maximum(exact - ordered[lower - 1], ordered[upper - 1] - exact)


def check_median(row: str, values: Array, estimates: Array, reach: Any = None) -> float:
    """Returns the estimator's worst error. Figures are rounded up to two digits.

    `reach` is each estimate's distance to the further end of its saved confidence interval. The
    default estimator needs it, since its brackets at those ends can be far wider than the median's.
    """
    found = re.fullmatch(rf"{FIGURES} +{FIGURES} +(\d+)\*?", row)
    assert found, row
    estimator, typical, worst = (float(found[group]) for group in (2, 5, 6))
    exact, errors = sampling_errors(values, 50)
    assert abs(estimates - exact).max() <= estimator
    widest = errors + 2 * estimator if reach is None else reach
    for shown, share in (typical, 0.5), (worst, 1):
        assert np.quantile(errors[exact > 0], share) - estimator - 1e-6 <= shown
        assert shown <= 1.1 * np.quantile(widest[exact > 0], share)
    assert int(found[7]) == WILD_CELL and found[8] == (str(WILD_STEP) if values.ndim > 2 else None)
    # So many runs would halve the interval's share of the runs.
    now, then = (np.diff(ranks(50, runs))[0] / runs for runs in (len(values), int(found[9])))
    assert then / now == pytest.approx(0.5, abs=0.04) or len(values) < RUNS
    return estimator


@pytest.mark.parametrize("top", [{}, {"error": 1}])
def test_both_errors_agree_with_numpy(make_cluster: MakeCluster, top: dict[str, Any]) -> None:
    fields = {
        "depth": {"units": "m", "sampling_error": True},
        "binned": {"units": "m", "expression": "depth", "absolute_error": 0.005},
        "peak": {"derive": "peak", "from": "depth", "keep_values": True},
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 1.6},
    }
    cluster = report_of(make_cluster, top | {"fields": fields, "time": {"step": 10}})
    values, medians = floods(), saved(cluster).sel(percentile=50)
    lower, upper = medians.depth_confidence_lower, medians.depth_confidence_upper
    reach = (
        {} if top else {"depth": np.maximum(medians.depth - lower, upper - medians.depth).values}
    )
    assert np.all(reach.get("depth", 0) <= np.ptp(values, axis=0))
    worst = {
        name: check_median(
            rows_of(cluster, name)["p50"], sent, medians[name].values, reach.get(name)
        )
        for name, sent in {"depth": values, "binned": values, "peak": values.max(axis=1)}.items()
    }
    assert 0.004 < worst["binned"] <= 0.005 and worst["peak"] < 1e-5

    rows = rows_of(cluster, "binned")
    assert re.search(r"no upper limit +368 for a limit$", rows["p99"])
    assert re.search(r"no lower limit +368 for a limit$", rows["p1"])

    wet = values > 1.6
    arrivals = np.sort(np.where(wet.any(axis=1), 10.0 * wet.argmax(axis=1), np.inf), axis=0)
    lower, upper = (arrivals[rank - 1] for rank in ranks(50, RUNS))
    doubtful = np.count_nonzero(np.isfinite(lower) & np.isinf(upper))
    said = re.search(r"(\d+) at p50", " ".join((cluster.dir / "report.txt").read_text().split()))
    assert said and 0 < doubtful <= int(said[1]) <= CELLS - 160
    assert "inf" not in "".join(rows_of(cluster, "arrival").values())


def test_each_scenario_has_its_own_errors_by_its_weights(make_cluster: MakeCluster) -> None:
    """A weight of 0 leaves a run out, so the rest are equal runs, which NumPy can judge."""
    scenario = np.array(["now", "later"] * (RUNS // 2))
    rate = np.where(np.arange(RUNS) < 80, 0.01, 0)
    study = {
        "fields": {
            "depth": {"units": "m", "keep_values": True},
            "codes": {"expression": "depth", "keep_values": True, "absolute_error": 0.005},
        },
        "design": {"table": "events.csv", "scenario": "climate"},
        "weights": {"columns": ["rate"]},
        "return_periods": [10],
    }
    cluster = report_of(make_cluster, study, events=csv({"climate": scenario, "rate": rate}))
    for field, name in product(("depth", "codes"), ("now", "later")):
        rows = rows_of(cluster, f"{field}, scenario {name}")
        medians = saved(cluster)[field].sel(percentile=50, scenario=name).values
        check_median(rows["p50"], floods()[(scenario == name) & (rate > 0)], medians)
        assert f"cell {WILD_CELL}, step {WILD_STEP}" in rows["level:10"]
