"""A withdrawn run leaves all that is said of a kept field, and not only its percentiles."""

import numpy as np

import quorra
from support.cluster import MakeCluster
from support.given_values import drawn, send_runs, uniform_parameters
from support.viewer import Viewer

RUNS, CELLS, BAD = 61, 600, 7


def test_sensitivity_tolerance_and_convergence_are_those_of_a_study_that_never_had_the_run(
    make_cluster: MakeCluster,
) -> None:
    study = {
        "cells": CELLS,
        "steps": 2,
        "percentiles": [50, 75],
        "parameters": uniform_parameters(2),
        "fields": {"depth": {"keep_values": True, "sensitivity": True, "tolerance": 0.5}},
        "runs": {"count": RUNS},
    }
    withdrew, never = make_cluster(study).up(), make_cluster(study).up()
    mix = np.linspace(0, 1, 2 * CELLS).reshape(2, CELLS)
    values = np.tensordot(drawn(never), [mix, 1 - mix], 1).astype("f4")
    values[:, :, 500:] = 0
    values[BAD] = 1e6
    send_runs(withdrew, values, at_once=1)
    send_runs(never, values, np.delete(np.arange(RUNS), BAD), at_once=1)
    never.quorra("cancel", BAD)
    routes = {"tolerances": ["fields", "verdict"], "convergence/depth": ["runs", "change"]}
    for route in routes:  # so that they are cached
        Viewer(withdrew).json(f"/v1/{route}")

    withdrew.revise({"weights": {"withdrawn": [BAD]}})
    withdrew.quorra("reweight", withdrew.study_file)

    maps, right = quorra.open(withdrew.dir), quorra.open(never.dir)
    one = maps.depth_sensitivity.sel(cell=301, step=1).values
    shares = maps.depth_sensitivity.load()
    np.testing.assert_array_equal(one, shares.sel(cell=301, step=1))
    assert np.isfinite(shares[..., :500]).all()
    np.testing.assert_allclose(shares, right.depth_sensitivity, atol=0.01)
    for route, members in routes.items():
        found, expected = (Viewer(one).json(f"/v1/{route}") for one in (withdrew, never))
        assert all(found[member] == expected[member] for member in members), (found, expected)
