"""Every reader gives a binned field's error in its own units, and none judges it by rank."""

import json
import subprocess
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import QUORRA, MakeCluster
from support.given_values import send_runs
from support.viewer import Viewer

CELLS, RUNS = 40, 30
DEPTH = {"units": "m", "absolute_error": 0.01, "relative_error": 0.005, "gauges": [1, 2, 3]}
PROMISE = "0.01 m or 0.5% (whichever is more) for depth"


def study_with(top: dict[str, Any], **others: Any) -> dict[str, Any]:
    fields = {"depth": DEPTH, **others}
    return {"cells": CELLS, "steps": 1, "runs": {"count": RUNS}, "fields": fields, **top}


@pytest.mark.parametrize(
    "top, is_mixed",
    [({"estimator": "compact"}, False), ({"error": 2}, False), ({"error": 2}, True), ({}, True)],
    ids=["compact", "stated", "stated-mixed", "mixed"],
)
def test_readers_give_the_error_in_units_although_the_ranks_are_far_off(
    make_cluster: MakeCluster, top: dict[str, Any], is_mixed: bool
) -> None:
    others = {"twice": {"expression": "2 * depth"}} if is_mixed else {}
    cluster = make_cluster(study_with(top, **others)).up()
    # All of a cell's runs lie within a tenth of a millimetre.
    values = 1.003 + np.random.default_rng(1).uniform(0, 1e-4, (RUNS, CELLS))
    send_runs(cluster, values)

    study = Viewer(cluster).json("/v1/study")
    assert PROMISE in study["error_statement"] and study["guaranteed"]
    assert ("other fields" in study["error_statement"]) == is_mixed
    assert (study["estimator"] == "binned") != is_mixed
    assert (study["stated_error"] is not None) == (is_mixed and "error" in top)
    assert [field["absolute_error"] for field in study["fields"]] == [0.01] + [None] * is_mixed

    cluster.quorra("export", cluster.home / "maps.nc")
    saved = xarray.load_dataset(cluster.home / "maps.nc")
    for maps in saved, quorra.open(cluster.dir):
        assert maps.depth_rank_error.max() > 0.9
        assert (maps.depth.absolute_error, maps.depth.relative_error) == (0.01, 0.005)
        assert PROMISE in maps.attrs["stated_error"]
        assert "of its stated error" in maps.attrs["stated_error_verdict"]
        assert maps.attrs["cells_outside_stated_error"] == 0
        assert maps.attrs["estimator"] == study["estimator"]

    accuracy = Viewer(cluster).json("/v1/accuracy")
    assert not [warning for warning in accuracy["warnings"] if "depth" in warning]
    assert "(depth," not in accuracy["statement"] + accuracy["verdict"]
    median = accuracy["fields"]["depth"]["percentiles"][2]
    assert median["bound"]["worst"] is None and median["measured"]["worst"] is None
    exact = np.quantile(values.astype("f4"), 0.5, axis=0, method="inverted_cdf")
    errors = abs(saved.depth.sel(percentile=50).values.ravel() - exact)
    measured = median["measured_in_units"]
    assert 0 < errors[DEPTH["gauges"]].max() <= measured["worst"] <= errors.max()
    assert measured["worst_share"] == pytest.approx(measured["worst"] / 0.01)

    cluster.wait_until_healthy()
    printed = cluster.quorra("status").stdout
    assert "0.01 m or 0.50%" in printed and ("Rank error" in printed) == is_mixed


@pytest.mark.parametrize("is_given", [True, False])
def test_the_plan_says_what_it_assumes(make_cluster: MakeCluster, is_given: bool) -> None:
    depth = DEPTH | ({"expected_range": [0, 4]} if is_given else {})
    cluster = make_cluster(study_with({}, depth=depth))
    command = [str(QUORRA), "plan", str(cluster.study_file)]
    printed = " ".join(subprocess.check_output(command, text=True).split())
    assert f"depth lies from 0 to {4 if is_given else 10} m" in printed
    assert ("a guess" in printed) != is_given
    assert PROMISE in printed and "rank error" not in printed
    plan = json.loads(subprocess.check_output([*command, "--json"]))
    assert plan["rank_state_bytes"] == 0 < plan["rank_histogram_bytes"]


def test_a_study_that_may_not_fit_the_disk_starts_with_a_warning(make_cluster: MakeCluster) -> None:
    depth = {"absolute_error": 1e-6, "expected_range": [0, 1e6]}
    huge = {"cells": 10_000, "steps": 2000, "runs": {"count": 1_000_000, "concurrency": 2}}
    cluster = make_cluster(huge | {"fields": {"depth": depth}})
    assert "may need up to" in cluster.quorra("up", cluster.study_file).stderr
