"""A sent arrival time whose `missing` marks the events in which no water comes."""

import subprocess
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import QUORRA, Cluster, MakeCluster
from support.given_values import ONE_RANK, csv
from support.viewer import Viewer


def three_events(make_cluster: MakeCluster, missing: int, name: str = "arrival_time") -> Cluster:
    """The water reaches the first cell in two of them, and the second in none."""
    study = {
        "cells": 2,
        "steps": 1,
        "percentiles": [10],
        "fields": {name: {"missing": missing, "keep_values": True, "thresholds": [50]}},
        "return_periods": [35, 100],
        "weights": {"table": "rates.csv", "columns": ["rate"]},
        "runs": {"count": 3},
    }
    cluster = make_cluster(study | ONE_RANK)
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.01] * 3}))
    cluster.up()
    for run, arrival in enumerate([100, 200, np.nan]):
        with quorra.attach([0, 1], dir=cluster.dir, run=run) as writer:
            writer.send(name, 0, [arrival, np.nan])
    return cluster


@pytest.mark.parametrize("missing", [9999, -9999])
def test_water_that_never_comes_is_not_the_earliest(
    make_cluster: MakeCluster, missing: int
) -> None:
    cluster = three_events(make_cluster, missing)
    with quorra.open(cluster.dir) as maps:
        assert maps.arrival_time_level.values.ravel().tolist() == [missing, missing, 100, missing]
        assert maps.arrival_time_rate.values.ravel().tolist() == [0, 0]
    curve = Viewer(cluster).json("/v1/hazard/arrival_time?cell=0")
    assert curve["levels"] == [100, 200, missing]


@pytest.mark.parametrize("missing", [9999, -9999])
def test_dry_ground_is_not_the_highest_level(make_cluster: MakeCluster, missing: int) -> None:
    with quorra.open(three_events(make_cluster, missing, "stage").dir) as maps:
        assert maps.stage_level.values.ravel().tolist() == [missing, missing, 200, missing]
        assert maps.stage_rate.values.ravel() == pytest.approx([0.02, 0])


@pytest.mark.parametrize("missing", [9999, -9999])
def test_water_that_never_comes_is_not_a_low_percentile(
    make_cluster: MakeCluster, missing: int
) -> None:
    with quorra.open(three_events(make_cluster, missing).dir) as maps:
        assert maps.arrival_time.values.ravel().tolist() == [100, missing]


@pytest.mark.parametrize("name", ["t_arr", "flood_onset", "time_to_inundation"])
def test_other_names_say_that_early_is_worse(make_cluster: MakeCluster, name: str) -> None:
    with quorra.open(three_events(make_cluster, -9999, name).dir) as maps:
        assert maps[f"{name}_level"].values.ravel()[2] == 100


@pytest.mark.parametrize(
    "name, keys, is_asked",
    [
        ("t_wet", {}, True),
        ("front", {"units": "h"}, True),
        ("t_wet", {"low_is_worse": True}, False),
        ("t_wet", {"low_is_worse": False}, False),
        ("t_water", {"units": "K"}, True),
        ("duration", {"units": "h"}, True),
        ("arrival_time", {}, False),
        ("max_depth", {}, False),
        ("groundwater_depth", {}, True),
    ],
)
def test_a_field_with_return_levels_must_say_which_end_is_worse(
    make_cluster: MakeCluster, name: str, keys: dict[str, Any], is_asked: bool
) -> None:
    study = {"steps": 1, "fields": {name: {"keep_values": True, **keys}}, "runs": {"count": 1}}
    rates = {"weights": {"table": "rates.csv", "columns": ["rate"]}, "return_periods": [10]}
    cluster = make_cluster(study | rates)
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.01]}))
    plan = subprocess.run([QUORRA, "plan", cluster.study_file], capture_output=True, text=True)
    assert (plan.returncode != 0) == ("low_is_worse" in plan.stderr) == is_asked, plan.stderr
