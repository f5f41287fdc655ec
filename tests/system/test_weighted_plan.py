"""The plan of a weighted study foretells the confidence intervals that its maps will have."""

import json
import subprocess

import numpy as np

import quorra
from support.cluster import QUORRA, MakeCluster
from support.given_values import ONE_RANK, csv, send_runs


def test_each_set_of_weights_has_its_own_sampling_error(make_cluster: MakeCluster) -> None:
    """Ten events have all but none of the weight in one set, and there run k has the value k."""
    cluster = make_cluster(
        {
            "cells": 1,
            "steps": 1,
            "percentiles": [50, 90],
            "design": {"table": "events.csv"},
            "weights": {"columns": ["even", "steep"]},
            "fields": {"depth": {"keep_values": True, "sampling_error": True}},
            "runs": {"count": 40},
        }
        | ONE_RANK
    )
    rates = {"q": range(40), "even": [1] * 40, "steep": [0.1] * 10 + [1e-9] * 30}
    (cluster.home / "events.csv").write_text(csv(rates))
    command = [str(QUORRA), "plan", str(cluster.study_file)]
    plan = json.loads(subprocess.check_output([*command, "--json"]))
    send_runs(cluster.up(), np.arange(1.0, 41).reshape(40, 1, 1))

    even, steep = plan["sampling_errors"]
    assert (even["equal_runs"], steep["equal_runs"]) == (40, 10)
    assert [one["confidence"] for one in plan["errors"]] == steep["confidence"]
    for error in even, steep:
        maps = quorra.open(cluster.dir).sel(weights=error["weights"]).squeeze()
        ends = np.c_[maps.depth_confidence_lower, maps.depth_confidence_upper]
        foretold = np.array(error["confidence"], float) * error["equal_runs"] / 100
        np.testing.assert_allclose(np.where(np.isinf(ends), np.nan, ends), foretold, rtol=1e-6)
    text = subprocess.check_output(command, text=True)
    assert "steep, which are worth 10 equal runs" in text and "among the 40 runs" not in text
