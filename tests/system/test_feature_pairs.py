"""Whatever `quorra plan` accepts can be exported: every pair of features, to every format."""

import functools
import itertools
import random
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import QUORRA, Cluster
from support.exports import export
from support.given_values import ONE_RANK, csv, send_runs, uniform_parameters

RUNS, STEPS, CELLS = 8, 2, 6
PLAIN: dict[str, Any] = {
    "cells": CELLS,
    "steps": STEPS,
    "percentiles": [50, 90],
    "mesh": {"shape": [3, 2]},
    "gauges": {"weir": 1},
    "parameters": uniform_parameters(1),
    "time": {"step": 1},
    "fields": {"depth": {}, "it": {}},
    "runs": {"count": RUNS},
    **ONE_RANK,
}


def merged(one: dict[str, Any], other: dict[str, Any]) -> dict[str, Any]:
    return one | {
        key: merged(one.get(key, {}), value) if isinstance(value, dict) else value
        for key, value in other.items()
    }


def field(**keys: Any) -> dict[str, Any]:
    return {"fields": {"it": keys}}


SCENARIOS = {"scenarios": {"old": {"levee": 0}, "new": {"levee": 1}}}
WEIGHTS = {
    "weights": {"table": "rates.csv", "columns": ["today"]},
    "fields": {"it": {"keep_values": True}, "depth": {"weighted": False}},
}
FEATURES: dict[str, dict[str, Any]] = {
    "stated error": {"error": 2},
    "compact": {"estimator": "compact"},
    "float64": field(precision="float64"),
    "kept": field(keep_values=True),
    "thresholds": field(keep_values=True, thresholds=[0.5]),
    "moments": field(moments=True),
    "sensitivity": field(sensitivity=["x00"]),
    "sampling error": field(sampling_error=True),
    "tolerance": field(tolerance=0.1),
    "scenarios": SCENARIOS,
    "change": SCENARIOS | field(keep_values=True, compare_with="old"),
    "weights": WEIGHTS,
    "two sets": merged(WEIGHTS, {"weights": {"columns": ["today", "wetter"]}}),
    "rates": {**WEIGHTS, "return_periods": [10, 100]},
    "withdrawn": {"weights": {"withdrawn": [2]}} | field(keep_values=True),
    "dry mark": {"fields": {"depth": {"missing": -9999}}},
    "degrees": {"mesh": {"crs": "EPSG:4326"}},
    "peak": field(derive="peak"),
    "lowest": field(derive="lowest"),
    "arrival": field(derive="arrival_time", above=0.5),
}
KINDS = {"peak", "lowest", "arrival"}  # of which a field is only one


def study_with(home: Path, names: set[str]) -> Cluster:
    study = functools.reduce(merged, (FEATURES[one] for one in FEATURES if one in names), PLAIN)
    source = {"from": "depth"} if names & KINDS else {"expression": "2 * depth"}
    cluster = Cluster(home, merged(study, field(**source)))
    rates = np.geomspace(0.2, 0.002, RUNS // len(study.get("scenarios", [0])))
    (cluster.home / "rates.csv").write_text(csv({"today": rates, "wetter": 2 * rates}))
    return cluster


def check_exports(cluster: Cluster) -> None:
    send_runs(cluster.up(), np.random.default_rng(1).random((RUNS, STEPS, CELLS)))
    with quorra.open(cluster.dir) as live, xarray.open_dataset(
        export(cluster, "a.nc"), decode_timedelta=False
    ) as file:
        for name in live.data_vars:
            np.testing.assert_array_equal(file[name], live[name], str(name))
    for name, *options in (
        ["b.nc", "--gis"],
        ["a.tif"],
        ["a.xmf"],
        ["a.csv"],
        ["a.gpkg", "--map=it*p90*", "--above=0.5"],
    ):
        assert Path(export(cluster, name, *options)).stat().st_size > 0


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_every_pair_of_features_that_plan_accepts_is_exported(tmp_path: Path) -> None:
    """Each study is filled with as many features as go together, so a few hold all the pairs."""

    @functools.cache
    def is_accepted(names: frozenset[str]) -> bool:
        if len(names & KINDS) > 1:
            return False
        cluster = study_with(tmp_path, set(names))
        done = subprocess.run([QUORRA, "plan", cluster.study_file], capture_output=True)
        assert done.returncode in ((0, 2) if len(names) > 1 else (0,)), done.stderr
        return done.returncode == 0

    assert all(is_accepted(frozenset([name])) for name in FEATURES)
    shuffler = random.Random(1)
    exported: list[set[str]] = []
    for pair in itertools.combinations(FEATURES, 2):
        names = set(pair)
        if any(names <= one for one in exported) or not is_accepted(frozenset(names)):
            continue
        for name in shuffler.sample(list(FEATURES), len(FEATURES)):
            if is_accepted(frozenset(names | {name})):
                names.add(name)
        print(sorted(names))
        (home := tmp_path / str(len(exported))).mkdir()
        with study_with(home, names) as cluster:
            check_exports(cluster)
        exported.append(names)
    assert any({"change", "sensitivity"} <= one for one in exported)
