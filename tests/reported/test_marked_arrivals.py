"""A sent arrival time whose `missing` marks the events in which no water comes."""

import numpy as np
import pytest

import quorra
from support.cluster import Cluster, MakeCluster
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


_LOW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mark ranks as a time")


@pytest.mark.parametrize("missing", [9999, pytest.param(-9999, marks=_LOW)])
def test_water_that_never_comes_is_not_a_low_percentile(
    make_cluster: MakeCluster, missing: int
) -> None:
    with quorra.open(three_events(make_cluster, missing).dir) as maps:
        assert maps.arrival_time.values.ravel().tolist() == [100, missing]
