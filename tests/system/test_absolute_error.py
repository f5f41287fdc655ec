"""A field with `absolute_error` keeps that error on real servers, whatever they go through."""

from typing import Any, Iterable

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import Cluster, MakeCluster, merged
from support.given_values import saved, send_runs
from support.synthetic import Array
from support.viewer import Viewer

# Enough for two chains of steps, for two strips of cells in a shard, and for compactions.
RUNS, STEPS, WIDTH, HEIGHT = 180, 10, 100, 90
CELLS, ERROR = WIDTH * HEIGHT, 0.01
GAUGE = 1234


def floods(dtype: str = "float32") -> Array:
    """Dry ground, films of water, both signs, levels near 1,250 m, and a run that diverged."""
    random = np.random.default_rng(1)
    values = random.lognormal(size=(RUNS, 1, CELLS)) + 0.03 * np.arange(STEPS)[:, None]
    values[..., 1000:2000] += 1250
    values[..., 2000:2500] -= 2
    values[..., 2500:2600] *= 1e-7
    values[7, 3:, ::11] = 1.2345678912345e20
    wet = random.random((RUNS, 1, 1)) * 1.5 + 0.02 * np.arange(STEPS)[:, None]
    return np.where(wet > np.linspace(0, 2, CELLS), values, 0).astype(dtype)


def study(changes: dict[str, Any] = {}, **depth: Any) -> dict[str, Any]:
    usual = {
        "cells": CELLS,
        "steps": STEPS,
        "mesh": {"shape": [WIDTH, HEIGHT]},
        "fields": {"depth": {"absolute_error": ERROR, **depth}},
        "runs": {"count": RUNS},
        "server": {"checkpoint_log_ratio": 0.25},
    }
    return merged(usual, changes)


def exact(values: Array, percentiles: Any) -> Array:
    ranks = np.ceil(np.round(np.asarray(percentiles) * len(values) / 100, 9)).astype(int)
    return np.sort(values, axis=0)[np.maximum(ranks, 1) - 1].astype(float)


def assert_within_error(planes: Iterable[Array], right: Array) -> None:
    estimate, lower, upper = (np.reshape(plane, right.shape) for plane in planes)
    assert abs(estimate - right).max() <= ERROR
    assert ((lower <= right) & (right <= upper)).all()
    assert (upper.astype(float) - lower).max() <= 2 * ERROR
    np.testing.assert_array_equal(estimate == 0, right == 0, "dry is exact, and shallow is wet")


def check(maps: xarray.Dataset, values: Array) -> None:
    right = exact(values, maps.percentile.values)
    assert_within_error([maps[f"depth{plane}"].values for plane in ("", "_lower", "_upper")], right)


def has_compacted(cluster: Cluster) -> bool:
    return any(cluster.dir.rglob("shard-*[0-9].checkpoint"))


@pytest.mark.parametrize("precision", ["float32", "float64"])
def test_every_reader_gets_maps_within_the_error(make_cluster: MakeCluster, precision: str) -> None:
    values = floods(precision)
    cluster = make_cluster(study(precision=precision, thresholds=[0.123], gauges=[GAUGE])).up()
    send_runs(cluster, values, range(40))
    pinned = quorra.open(cluster.dir)
    send_runs(cluster, values, range(40, RUNS))
    cluster.wait_for(lambda _: has_compacted(cluster), "a compaction")

    check(pinned, values[:40])
    maps = quorra.open(cluster.dir)
    check(maps, values)
    np.testing.assert_array_equal(maps.depth_values_at_gauges.squeeze(), values[..., GAUGE])

    api = Viewer(cluster)
    on_grid = values.reshape(RUNS, STEPS, HEIGHT, WIDTH)
    for where, some in (
        ({"cells": "3:8400:7"}, values[..., 3:8400:7]),
        ({"box": "5:95:3,8:70:2"}, on_grid[..., 8:70:2, 5:95:3].reshape(RUNS, STEPS, -1)),
    ):
        asked = "p37.3,max,exceed:0.123,exceed:0.7071"
        _, found = api.maps(statistics=asked, planes="estimate,lower,upper", **where)
        found = found.reshape(*found.shape[:3], -1)
        assert_within_error(found[0], exact(some, 37.3))
        assert_within_error(found[1], exact(some, 100))
        listed, other = ((some.astype(float) > height).mean(axis=0) for height in (0.123, 0.7071))
        np.testing.assert_allclose(found[2], [listed] * 3, rtol=1e-6)
        assert ((found[3, 1] <= other + 1e-6) & (other - 1e-6 <= found[3, 2])).all()

    cluster.quorra("export")
    check(saved(cluster), values)
    cluster.down()
    check(quorra.open(cluster.dir), values)


def test_no_run_is_lost_when_every_server_is_killed(make_cluster: MakeCluster) -> None:
    values = floods()
    cluster = make_cluster(study()).up()
    for first in range(0, RUNS, 60):
        send_runs(cluster, values, range(first, first + 60))
        cluster.kill_everything()
        check(quorra.open(cluster.up().dir), values[: first + 60])
    cluster.wait_for(lambda _: has_compacted(cluster), "a compaction")


def test_the_other_ranks_take_over_from_one_that_is_drained(make_cluster: MakeCluster) -> None:
    values = floods()
    cluster = make_cluster(study({"server": {"ranks": 3}})).up()
    send_runs(cluster, values, range(RUNS - 10))
    cluster.wait_for(lambda _: has_compacted(cluster), "a compaction")
    cluster.quorra("drain", "rank-0")
    send_runs(cluster, values, range(RUNS - 10, RUNS))
    check(quorra.open(cluster.dir), values)


def test_each_scenario_has_its_own_maps_beside_a_field_of_another_kind(
    make_cluster: MakeCluster,
) -> None:
    values = floods()
    peak = {"derive": "peak", "from": "depth", "keep_values": True}
    fields = {"depth": {"absolute_error": ERROR}, "peak": peak}
    changes = {"scenarios": {"low": {}, "high": {}}, "fields": fields}
    cluster = make_cluster(study(changes)).up()
    send_runs(cluster, values)
    cluster.wait_for(lambda _: has_compacted(cluster), "a compaction")
    cluster.down()

    maps = quorra.open(cluster.dir)
    for first, name in enumerate(["low", "high"]):
        own, runs = maps.sel(scenario=name), values[first::2]
        check(own, runs)
        right = exact(runs.max(axis=1), maps.percentile.values)
        np.testing.assert_array_equal(own.peak.values.reshape(right.shape), right)


def test_a_late_arrival_is_not_taken_for_never(make_cluster: MakeCluster) -> None:
    """The bin of the last step's time reaches beyond the number that stands for never."""
    errors = {"absolute_error": 1, "relative_error": 0.2, "confirm_relative_error": True}
    fields = {
        "depth": {},
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 0.5, **errors},
    }
    changes: dict[str, Any] = {
        "cells": 1,
        "time": {"start": 1000, "step": 10},
        "runs": {"count": 4},
    }
    cluster = make_cluster(changes | {"fields": fields}).up()
    values = np.zeros((4, cluster.study["steps"], 1))
    values[1:, -1] = 1
    send_runs(cluster, values)
    asked = {"statistics": "p50,max,exceed:1e9", "planes": "estimate,lower,upper"}
    median, latest, never = Viewer(cluster).maps("arrival", **asked)[1].reshape(3, 3)
    assert median[1] <= 1025 <= median[2] <= 1030 and (latest == np.inf).all()
    assert (never == 0.25).all()
