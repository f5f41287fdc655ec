"""A sent arrival time whose `missing` marks the events in which no water comes."""

import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, csv

_LOW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mark ranks as a time")


@pytest.mark.parametrize("missing", [9999, pytest.param(-9999, marks=_LOW)])
def test_water_that_never_comes_is_not_the_earliest(
    make_cluster: MakeCluster, missing: int
) -> None:
    study = {
        "cells": 1,
        "steps": 1,
        "fields": {"arrival_time": {"missing": missing, "keep_values": True, "thresholds": [50]}},
        "return_periods": [100],
        "weights": {"table": "rates.csv", "columns": ["rate"]},
        "runs": {"count": 3},
    }
    cluster = make_cluster(study | ONE_RANK)
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.01] * 3}))
    cluster.up()
    for run, arrival in enumerate([100, 200, np.nan]):
        with quorra.attach([0], dir=cluster.dir, run=run) as writer:
            writer.send("arrival_time", 0, [arrival])

    with quorra.open(cluster.dir) as maps:
        assert (maps.arrival_time_level.item(), maps.arrival_time_rate.item()) == (100, 0)
