"""Beta and discrete inputs are drawn as SciPy would draw them, in every design."""

from typing import Any

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from scipy import stats

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, send_runs
from support.viewer import Viewer

RUNS = 256
MODES, CHANCES = ["piping", "over top", "slide"], [0.25, 0.625, 0.125]
LAWS: dict[str, Any] = {
    "gates": {"distribution": "discrete", "values": [0, 1, 2, 3]},
    "mode": {"distribution": "discrete", "values": MODES, "probabilities": CHANCES},
    "width": {"distribution": "beta", "alpha": 0.7, "beta": 3, "min": 20, "max": 80},
    "yield_": {"distribution": "discrete", "values": [0.5, 1, 9], "probabilities": [0.5, 0.5, 0]},
}


@pytest.mark.parametrize("sampling", ["monte-carlo", "latin-hypercube", "sobol"])
def test_each_value_is_scipys_quantile_of_the_designs_share(
    make_cluster: MakeCluster, sampling: str
) -> None:
    study = {"steps": 1, "design": {"sampling": sampling}, "runs": {"count": RUNS}, **ONE_RANK}

    def drawn(laws: dict[str, Any]) -> Any:
        runs = Viewer(make_cluster(study | {"parameters": laws}).up()).json("/v1/runs")["runs"]
        return {name: np.array([run["parameters"][name] for run in runs]) for name in laws}

    shares = drawn(dict.fromkeys(LAWS, {"distribution": "uniform", "min": 0, "max": 1}))
    values = drawn(LAWS)
    assert_allclose(values["width"], stats.beta(0.7, 3, 20, 60).ppf(shares["width"]), rtol=1e-8)
    assert values["gates"].dtype.kind == "i"
    assert_array_equal(values["gates"], stats.randint(0, 4).ppf(shares["gates"]))
    places = stats.rv_discrete(values=(range(3), CHANCES)).ppf(shares["mode"]).astype(int)
    assert_array_equal(values["mode"], np.take(MODES, places))
    assert_array_equal(values["yield_"], np.where(shares["yield_"] <= 0.5, 0.5, 1))


def test_a_discrete_input_reaches_solvers_files_and_conditions(make_cluster: MakeCluster) -> None:
    study = {"cells": 2, "steps": 1, "fields": {"depth": {"keep_values": True}}, **ONE_RANK}
    cluster = make_cluster(study | {"parameters": LAWS, "runs": {"count": 16}}).up()
    with quorra.attach(np.arange(2), dir=cluster.dir, run=0) as run:
        given = dict(run.parameters)
        run.send("depth", 0, np.ones(2))
    send_runs(cluster, np.ones((16, 2)), range(1, 16))
    maps = quorra.open(cluster.dir)
    assert given == {name: maps[f"parameter_{name}"].values[0] for name in LAWS}
    assert [type(given[name]) for name in ("gates", "mode", "width")] == [int, str, float]
    piping = quorra.ask(cluster.dir, where="mode == 'piping'")
    assert piping.parameter_mode.values.tolist() == ["piping"] * 4


@pytest.mark.parametrize(
    "name, change, fault",
    [
        ("mode", {"probabilities": [25, 60, 15]}, "Their sum is 100."),
        ("mode", {"probabilities": [1.5, -0.5, 0]}, "none may be negative"),
        ("mode", {"probabilities": [0.5, 0.5]}, "has 2 numbers, but there are 3 values"),
        ("gates", {"values": []}, "must list each value once"),
        ("gates", {"values": [[1], 2]}, "a finite number, text in quotes"),
        ("gates", {"min": 1}, "gates.min"),
        ("width", {"alpha": 0}, "alpha must be from 0.01"),
        ("width", {"max": 20}, "max must be above min"),
    ],
)
def test_a_law_that_makes_no_sense_is_refused(
    make_cluster: MakeCluster, name: str, change: dict[str, Any], fault: str
) -> None:
    cluster = make_cluster({"parameters": {name: LAWS[name] | change}})
    assert fault in cluster.quorra("up", cluster.study_file, check=False).stderr
