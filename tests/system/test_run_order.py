"""Whatever is given by run is sorted by id, so that it lines up with the rows of the design."""

import csv

import h5py
import numpy as np
import xarray

import quorra
from support import given_values
from support.cluster import MakeCluster
from support.given_values import saved, send_runs
from support.studies import manifest_of
from support.viewer import Viewer

same = np.testing.assert_array_equal


def test_runs_are_sorted_by_id_live_and_in_files(make_cluster: MakeCluster) -> None:
    counted, inflows, rates = [5, 2, 7, 0, 3, 6, 1, 4], [30, 10, 40, 20], [0.1, 0.4, 0.2, 0.3]
    cluster = make_cluster(
        {
            "cells": 600,
            "steps": 2,
            "scenarios": {"new": {}, "old": {}},
            "design": {"table": "events.csv"},
            "weights": {"columns": ["rate"]},
            "fields": {
                "depth": {"keep_values": True, "gauges": [9]},
                "peak": {"derive": "peak", "from": "depth", "gauges": [9], "weighted": False},
                "sum": {"total": "depth"},
            },
            "runs": {"count": 8},
        }
    )
    (cluster.home / "events.csv").write_text(given_values.csv({"inflow": inflows, "rate": rates}))
    values = np.random.default_rng(0).integers(1, 1000, (8, 2, 600)).astype("f4")
    send_runs(cluster.up(), values, counted, at_once=1)

    def check(maps: xarray.Dataset) -> None:
        same(maps.run, range(8))
        assert manifest_of(maps) == counted
        same(maps.depth_values[[6, 0, 3], 1, 5:9], values[[6, 0, 3], 1, 5:9])
        same(maps.depth_values, values)
        same(maps.sum_values[..., 0], values.sum(2))
        same(maps.depth_values_at_gauges[0], values[..., 9])
        same(maps.peak_values_at_gauges[0], values[..., 9].max(1))
        same(maps.parameter_inflow, np.repeat(inflows, 2))
        same(maps.run_weight.sum("scenario"), np.repeat(rates, 2))
        same(maps.run_scenario, ["new", "old"] * 4)

    assert Viewer(cluster).json("/v1/manifest")["run_ids"] == counted
    check(quorra.open(cluster.dir))
    outlasting = quorra.open(cluster.dir)
    cluster.quorra("export", cluster.home / "runs.csv", "--each-run", "--field", "peak")
    rows = list(csv.DictReader((cluster.home / "runs.csv").read_text().splitlines()))
    same([int(row["run"]) for row in rows], range(8))
    same([float(row["value"]) for row in rows], values[..., 9].max(1))
    same([float(row["run_weight_old"]) for row in rows[1::2]], rates)
    cluster.quorra("export", cluster.home / "maps.xmf", "--field", "peak")
    with h5py.File(cluster.home / "maps.h5") as arrays:
        same(arrays["run"], range(8))
        same(arrays["parameter_inflow"], np.repeat(inflows, 2))
    cluster.quorra("export")
    cluster.down()
    for maps in saved(cluster), outlasting, quorra.open(cluster.dir):
        check(maps)


def test_so_they_are_if_the_values_are_read_in_several_parts(make_cluster: MakeCluster) -> None:
    """A shard's values take over 24 MB, which is more than an export asks for at once."""
    fields = {"depth": {"keep_values": True, "precision": "float64"}}
    study = {"cells": 16, "steps": 8000, "percentiles": [50], "fields": fields}
    cluster = make_cluster(study | {"runs": {"count": 30}}).up()
    random = np.random.default_rng(0)
    values = random.random((30, 8000, 16))
    send_runs(cluster, values, random.permutation(30))
    cluster.quorra("export")
    for maps in saved(cluster), quorra.open(cluster.dir):
        same(maps.depth_values[3:9], values[3:9])
        same(maps.depth_values, values)
