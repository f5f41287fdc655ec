"""A dry mark never ranks by a guess."""

import subprocess
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import QUORRA, MakeCluster
from support.given_values import ONE_RANK

STUDY = {"cells": 1, "steps": 1, "percentiles": [50], "runs": {"count": 3}} | ONE_RANK
PEAK = {"derive": "peak", "from": "x"}


@pytest.mark.parametrize("low_is_worse, median", [(False, 100), (True, 200)])
@pytest.mark.parametrize(
    "keys",
    [{"missing": 9999, "units": "m"}, {"missing": 9999}, {"missing": -9999}, {"missing": -1}],
)
def test_a_mark_whose_place_nothing_shows_is_asked_about_and_the_answer_holds(
    make_cluster: MakeCluster, keys: dict[str, Any], low_is_worse: bool, median: float
) -> None:
    """One run of three is dry. That is below both levels, but later than both arrivals."""
    cluster = make_cluster(STUDY | {"fields": {"x": keys}})
    refusal = cluster.quorra("up", cluster.study_file, check=False)
    assert refusal.returncode and "fields.x " in refusal.stderr and "low_is_worse" in refusal.stderr
    cluster.revise({"fields": {"x": keys | {"low_is_worse": low_is_worse}}})
    cluster.up()
    for run, value in enumerate([100, 200, np.nan]):
        with quorra.attach([0], dir=cluster.dir, run=run) as writer:
            writer.send("x", 0, [value])
    assert quorra.open(cluster.dir).x.item() == median


@pytest.mark.parametrize(
    "fields, is_asked",
    [
        ({"x": {"missing": 0}}, False),
        ({"x": {"missing": -9999, "units": "m"}}, False),
        ({"x": {"missing": -9999}, "y": PEAK}, False),
        ({"x": {"missing": 9999}, "y": PEAK}, False),
        ({"x_level": {"missing": 9999}, "stage": {"missing": -1}}, False),
        ({"x": {"missing": 9999, "keep": False}, "y": {"expression": "2 * x"}}, True),
        ({"x": {"missing": -1, "units": "h", "keep": False}, "y": {"expression": "2 * x"}}, True),
        ({"x": {"missing": 9999}, "z": {}, "y": PEAK | {"derive": "at_peak", "peak_of": "z"}}, True),
    ],
)
def test_only_such_a_mark_is_asked_about(
    make_cluster: MakeCluster, fields: dict[str, Any], is_asked: bool
) -> None:
    cluster = make_cluster(STUDY | {"fields": fields})
    plan = subprocess.run([QUORRA, "plan", cluster.study_file], capture_output=True, text=True)
    assert (bool(plan.returncode), "low_is_worse" in plan.stderr) == (is_asked, is_asked)
