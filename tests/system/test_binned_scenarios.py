"""A field with `absolute_error` is analysed over each scenario's own runs."""

import numpy as np

import quorra
from support.cluster import MakeCluster
from support.given_values import drawn, saved, send_runs, uniform_parameters

RUNS, CELLS = 120, 50


def test_each_scenario_has_its_own_sensitivity(make_cluster: MakeCluster) -> None:
    depth = {"absolute_error": 0.01, "sensitivity": True}
    cluster = make_cluster(
        {
            "cells": CELLS,
            "steps": 1,
            "scenarios": {"low": {}, "high": {}},
            "parameters": uniform_parameters(2),
            "fields": {"depth": depth},
            "runs": {"count": RUNS},
        }
    ).up()
    # The first scenario depends only on the first parameter, and the second on the second.
    decisive = drawn(cluster)[:, -2:].astype(float)[np.arange(RUNS), np.arange(RUNS) % 2]
    values = decisive[:, None] * np.linspace(5, 10, CELLS)
    send_runs(cluster, values, range(RUNS - 1))  # so that the scenarios' counts differ
    cluster.quorra("export")

    for maps in quorra.open(cluster.dir), saved(cluster):
        for first, name in enumerate(["low", "high"]):
            own = maps.sel(scenario=name)
            shares = own.depth_sensitivity.values.reshape(2, CELLS)
            np.testing.assert_allclose(shares[first], 1, atol=0.01)
            np.testing.assert_allclose(shares[1 - first], 0, atol=0.01)
            mean = values[first : RUNS - 1 : 2].mean(axis=0)
            np.testing.assert_allclose(own.depth_mean.values.ravel(), mean, atol=0.01)
