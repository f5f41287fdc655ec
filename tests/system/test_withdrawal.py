"""A withdrawn run leaves all that is said of a kept field, and not only its percentiles."""

import csv
from typing import Any

import numpy as np
import pytest
import xarray
from osgeo import gdal

import quorra
from support.cluster import Cluster, MakeCluster
from support.given_values import drawn, saved, send_runs, uniform_parameters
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


STILL_THERE = "of depth still include the withdrawn runs (3)"


@pytest.fixture
def one_in_feet(make_cluster: MakeCluster) -> Cluster:
    """Run 3 is withdrawn. The peak keeps its values, and the depth does not."""
    peak = {"derive": "peak", "from": "depth", "keep_values": True, "gauges": [1]}
    fields = {"depth": {"gauges": [1]}, "peak": peak}
    cluster = make_cluster(
        {"cells": 4, "steps": 2, "mesh": {"shape": [2, 2]}, "fields": fields, "runs": {"count": 5}}
    ).up()
    values = np.ones((5, 2, 4))
    values[3] *= 3.281
    send_runs(cluster, values, [4, 3, 0, 2, 1], at_once=1)
    cluster.revise({"weights": {"withdrawn": [3]}})
    cluster.quorra("reweight", cluster.study_file)
    return cluster


def exported_rows(cluster: Cluster, *options: str) -> list[dict[str, Any]]:
    cluster.quorra("export", cluster.home / "gauges.csv", *options)
    return list(csv.DictReader((cluster.home / "gauges.csv").read_text().splitlines()))


def test_no_way_of_reading_kept_values_gives_a_withdrawn_runs(one_in_feet: Cluster) -> None:
    def check(maps: xarray.Dataset) -> None:
        assert maps.peak_values.quantile(0.95, "run").max() == maps.peak_max.max() == 1
        for values in maps.peak_values, maps.peak_values_at_gauges:
            assert values.sel(run=3).isnull().all() and (values.drop_sel(run=3) == 1).all()

    one_in_feet.quorra("export")
    check(quorra.open(one_in_feet.dir))
    check(saved(one_in_feet))
    [gauge] = Viewer(one_in_feet).json("/v1/gauges/peak?values=true")["gauges"]
    assert gauge["values"] == [[1, None, 1, 1, 1]]
    rows = exported_rows(one_in_feet, "--each-run", "--field", "peak")
    assert {row["run"]: row["value"] for row in rows} == dict.fromkeys("0124", "1") | {"3": ""}
    one_in_feet.down()
    check(quorra.open(one_in_feet.dir))


def test_whatever_still_includes_a_withdrawn_run_says_so(one_in_feet: Cluster) -> None:
    cluster, api = one_in_feet, Viewer(one_in_feet)
    assert STILL_THERE in cluster.quorra("export").stderr
    assert STILL_THERE in saved(cluster).warning == quorra.open(cluster.dir).warning
    for route in "snapshot", "accuracy", "maps/depth?format=json", "gauges/depth":
        assert STILL_THERE in api.json(f"/v1/{route}")["warning"]
    assert STILL_THERE in api.framed("/v1/values/depth?cells=1")[0]["warning"]
    assert "warning" not in api.json("/v1/maps/peak?format=json")
    assert STILL_THERE in api.json("/v1/accuracy")["warnings"][0]  # which the report prints
    for options in ["--step=0"], ["--each-run"]:
        rows = exported_rows(cluster, *options)
        warned = {(row["field"], STILL_THERE in row["warning"]) for row in rows}
        assert warned == {("depth", True), ("peak", False)}
    for field in "depth", "peak":
        cluster.quorra("export", cluster.home / f"{field}.tif", "--field", field)
        facts = gdal.Open(str(cluster.home / f"{field}.tif")).GetMetadata()
        assert (STILL_THERE in facts.get("warning", "")) == (field == "depth")
    cluster.down()
    assert STILL_THERE in quorra.open(cluster.dir).warning
