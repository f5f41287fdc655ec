"""`weights.strata` gives the return levels of stratified events an upper confidence limit."""

from typing import Any

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal

import quorra
from support.cluster import Cluster, MakeCluster
from support.given_values import ONE_RANK, csv, send_runs

RUNS, CELLS = 120, 4
STRATUM = np.arange(RUNS) % 10
EDGES = np.append(0.4 ** np.arange(10), 0)
RATE = -np.diff(EDGES)[STRATUM] / 12
CHANCE = EDGES[STRATUM] - RATE * (np.arange(RUNS) // 10 + 0.5)
GROUND = np.array([0, 3, 6, 99])
DEPTH = np.maximum(-np.log(CHANCE)[:, None] - GROUND, 0)
TRUTH = np.maximum(np.log(100) - GROUND, 0)


def stratified(make_cluster: MakeCluster, **weights: Any) -> Cluster:
    depth = {"keep_values": True, "sampling_error": True}
    fields = {
        "depth": depth,
        "rough": depth | {"expression": "depth", "absolute_error": 0.01},
        "freeboard": depth | {"expression": "0 - depth", "low_is_worse": True},
    }
    study = {"cells": CELLS, "steps": 1, "return_periods": [100], "fields": fields}
    tables = {"design": {"table": "events.csv"}, "weights": {"columns": ["rate"], **weights}}
    cluster = make_cluster(study | tables | ONE_RANK | {"runs": {"count": RUNS}})
    table = {"band": [f"band {one}" for one in STRATUM], "chance": CHANCE, "rate": RATE}
    table["luck"] = np.random.default_rng(1).random(RUNS)
    spellings = ["{}", "{}.0", "Band {}", "band {}"]
    table["typed"] = [
        spellings[run % 20 // 10 + run % 2 * 2].format(run % 10) for run in range(RUNS)
    ]
    (cluster.home / "events.csv").write_text(csv(table))
    return cluster


def interval(maps: xarray.Dataset, field: str) -> Any:
    ends = "lower", "upper"
    return np.array([maps[f"{field}_level_confidence_{end}"].values.ravel() for end in ends])


def test_strata_can_be_named_after_the_runs_have_counted(make_cluster: MakeCluster) -> None:
    cluster = stratified(make_cluster).up()
    send_runs(cluster, DEPTH)
    before = quorra.open(cluster.dir).load()
    assert np.isinf(interval(before, "depth")[1]).all()

    cluster.revise({"weights": {"strata": "band"}})
    cluster.quorra("reweight", cluster.study_file)
    maps = quorra.open(cluster.dir)
    assert maps.weights_digest != before.weights_digest and "strata" in maps.confidence_warning
    assert_array_equal(maps.depth_level, before.depth_level)
    lower, upper = exact = interval(maps, "depth")
    assert (lower <= TRUTH).all() and (TRUTH <= upper).all() and np.isfinite(exact).all()
    assert upper[0] - lower[0] < 1.5 and upper[-1] == 0
    assert_array_equal(interval(maps, "freeboard"), -exact[::-1])
    rough = interval(maps, "rough")
    assert (rough[0] <= TRUTH).all() and (TRUTH <= rough[1]).all() and np.isfinite(rough).all()

    cluster.quorra("export", cluster.home / "all.nc")
    assert_array_equal(interval(xarray.load_dataset(cluster.home / "all.nc"), "depth"), exact)
    assert_array_equal(interval(quorra.ask(cluster.dir, where="run >= 0"), "depth"), exact)

    cluster.revise({"weights": {"strata": "typed"}})  # the same strata, each spelt in two ways
    cluster.quorra("reweight", cluster.study_file)
    assert quorra.open(cluster.dir).weights_digest == maps.weights_digest


@pytest.mark.parametrize(
    "column, fault", [("bands", "Its columns are: band,"), ("chance", "120 values in 120 rows")]
)
def test_a_column_that_has_no_strata_is_refused(
    make_cluster: MakeCluster, column: str, fault: str
) -> None:
    cluster = stratified(make_cluster, strata=column)
    assert fault in cluster.quorra("up", cluster.study_file, check=False).stderr


def test_a_condition_gives_the_interval_of_an_expression_that_is_mild_without_it(
    make_cluster: MakeCluster,
) -> None:
    cluster = stratified(make_cluster, strata="band").up()
    send_runs(cluster, DEPTH)
    chosen = quorra.ask(cluster.dir, where="luck < 0.5", fields="depth")
    both = quorra.ask(
        cluster.dir, expressions={"both": "depth * (luck < 0.5)"}, sampling_error=True
    )
    assert_array_equal(interval(chosen, "depth")[:, :2], interval(both, "both")[:, :2])
    assert np.isfinite(interval(chosen, "depth")[:, :2]).all()


def test_a_rate_has_bounds_for_rounded_values_and_missing_runs(make_cluster: MakeCluster) -> None:
    cluster = stratified(make_cluster).up()
    send_runs(cluster, DEPTH, range(RUNS - 1))
    levels = np.sort(DEPTH[:3, 0]) + 1e-4  # each is in the bin of a run's value
    maps = quorra.ask(cluster.dir, where="run >= 0", thresholds=list(levels)).squeeze("step")
    counted = np.array([RATE[:-1] @ (DEPTH[:-1] > level) for level in levels])
    assert_allclose(maps.depth_rate_lower, counted, rtol=1e-6)
    assert_allclose(maps.depth_rate_upper, counted + RATE[-1], rtol=1e-6)
    assert (maps.rough_rate_lower <= maps.depth_rate_lower).all()
    assert (maps.rough_rate_upper[:, 0] > maps.depth_rate_upper[:, 0]).all()
