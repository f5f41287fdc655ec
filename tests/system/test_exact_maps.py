"""The maps of a field that keeps its values are those that NumPy makes of them."""

from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import MakeCluster
from support.given_values import saved, send_runs
from support.synthetic import Array
from support.viewer import Viewer

RUNS, STEPS, CELLS = 150, 2, 1500


def floods(dtype: str) -> Array:
    random = np.random.default_rng(1)
    values = random.lognormal(size=(RUNS, STEPS, CELLS)) - 0.5
    wet = random.random((RUNS, STEPS, 1)) * 1.5 > np.linspace(0, 2, CELLS)
    return np.where(wet, values, 0).astype(dtype)


def study(**depth: Any) -> dict[str, Any]:
    fields = {"depth": {"keep_values": True, **depth}}
    return {"cells": CELLS, "steps": STEPS, "runs": {"count": RUNS}, "fields": fields}


def exact(values: Array, percentiles: Any) -> Array:
    ranks = np.ceil(np.round(np.asarray(percentiles) * len(values) / 100, 9)).astype(int)
    return np.sort(values, axis=0)[np.maximum(ranks, 1) - 1]


def check(maps: xarray.Dataset, values: Array) -> None:
    right = exact(values[maps.run.values], maps.percentile.values)
    for name in ("depth", "depth_lower", "depth_upper"):
        np.testing.assert_array_equal(maps[name], right, name)
    assert not maps.depth_rank_error.values.any()


@pytest.mark.parametrize(
    "precision, accuracy",
    [("float32", {}), ("float64", {"error": 5}), ("float32", {"estimator": "compact"})],
)
def test_every_reader_gets_exact_maps(
    make_cluster: MakeCluster, precision: str, accuracy: dict[str, Any]
) -> None:
    values = floods(precision)
    server = {"server": {"checkpoint_log_ratio": 0.1}}
    cluster = make_cluster(study(precision=precision, moments=True) | accuracy | server).up()
    send_runs(cluster, values, range(90))
    pinned = quorra.open(cluster.dir)
    send_runs(cluster, values, range(90, RUNS))

    assert pinned.sizes["run"] == 90
    check(pinned, values)
    check(quorra.open(cluster.dir), values)
    api = Viewer(cluster)
    _, maps = api.maps(statistics="p37.3,mean,exceed:0.75", planes="lower,upper", cells="3:1400:7")
    some = values[..., 3:1400:7]
    for plane in (0, 1):
        np.testing.assert_array_equal(maps[0, plane], exact(some, 37.3))
        np.testing.assert_allclose(maps[2, plane], (some > 0.75).mean(axis=0), rtol=1e-7)
    mean = some.mean(axis=0, dtype=float)
    assert ((maps[1, 0] <= mean) & (mean <= maps[1, 1])).all()
    report = api.json("/v1/accuracy")
    assert "of depth are exact" in report["statement"] and not report["warnings"]
    for figures in report["fields"]["depth"]["percentiles"]:
        assert figures["bound"]["worst"] == figures["measured"]["worst"] == 0
    cluster.quorra("export")
    check(saved(cluster), values)
    cluster.down()
    check(quorra.open(cluster.dir), values)


def test_intervals_hold_what_was_sent_before_float32_rounded_it(make_cluster: MakeCluster) -> None:
    values = floods("float64")[:40]
    values[:, :, 0] = 1 + 1e-12
    cluster = make_cluster(study()).up()
    send_runs(cluster, values)

    _, maps = Viewer(cluster).maps(statistics="p90,exceed:1", planes="estimate,lower,upper")

    (estimate, lower, upper), right = maps[0], exact(values, 90)
    np.testing.assert_array_equal(estimate, right.astype("f4"))
    assert ((lower <= right) & (right <= upper)).all()
    np.testing.assert_allclose(lower, upper, rtol=2**-21)
    assert maps[1, 1:, 0, 0].tolist() == [0, 1]
