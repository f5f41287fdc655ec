"""A dataset that outlasts a failure, a stop or another export gives its own numbers, or none."""

import pickle
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, send_runs

TINY: dict[str, Any] = {"cells": 1, "steps": 1, "percentiles": [50], **ONE_RANK}
VALUES = np.arange(20.0)[:, None]


def test_a_stopped_studys_intervals_allow_for_runs_lost_since_its_export(
    make_cluster: MakeCluster,
) -> None:
    study = {"runs": {"count": 30}, "fields": {"depth": {"sampling_error": True}}}
    cluster = make_cluster(TINY | study).up()
    send_runs(cluster, VALUES)
    cluster.quorra("export")
    for verb in "cancel", "retry":
        cluster.quorra(verb, *range(20, 28))
    live = quorra.open(cluster.dir).depth_confidence_upper.values
    cluster.down()
    np.testing.assert_array_equal(quorra.open(cluster.dir).depth_confidence_upper, live)


def test_a_closed_dataset_outlives_a_harmless_edit(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(TINY).up()
    send_runs(cluster, VALUES)
    cluster.down()
    maps = quorra.open(cluster.dir)
    maps.close()
    cluster.revise({"runs": {"max_attempts": 6}})
    cluster.up().quorra("export")
    assert maps.depth_max.item() == 19


def test_a_datasets_intervals_fit_together_although_runs_fail(make_cluster: MakeCluster) -> None:
    study = {"cells": 2, "runs": {"count": 30}, "fields": {"depth": {"sampling_error": True}}}
    cluster = make_cluster(TINY | study).up()
    send_runs(cluster, VALUES.repeat(2, axis=1))
    upper = quorra.open(cluster.dir).depth_confidence_upper
    first = upper.sel(cell=0).item()
    cluster.quorra("cancel", *range(20, 28))
    assert upper.sel(cell=1).item() == first


def test_a_dataset_does_not_take_wider_intervals_from_a_later_export(
    make_cluster: MakeCluster,
) -> None:
    study = {"runs": {"count": 30}, "fields": {"depth": {"sampling_error": True}}}
    cluster = make_cluster(TINY | study).up()
    send_runs(cluster, VALUES)
    live = quorra.open(cluster.dir)
    cluster.quorra("cancel", *range(20, 28))
    cluster.quorra("export")
    cluster.down()
    assert live.depth_max.item() == 19
    with pytest.raises(quorra.Expired, match="runs have been lost"):
        live.depth_confidence_upper.load()


def test_a_stopped_studys_dataset_can_be_saved_and_pickled(make_cluster: MakeCluster) -> None:
    fields = {
        "depth": {"sampling_error": True},
        "kept": {"expression": "depth", "keep_values": True},
    }
    study = {"runs": {"count": 30}, "time": {"step": 1}, "gauges": {"weir": 0}, "fields": fields}
    cluster = make_cluster(TINY | study).up()
    send_runs(cluster, VALUES)
    cluster.down()
    with quorra.open(cluster.dir) as maps:
        pickled = pickle.dumps(maps)
        maps.to_netcdf(cluster.home / "copy.nc")
    xarray.testing.assert_equal(
        pickle.loads(pickled), xarray.load_dataset(cluster.home / "copy.nc")
    )

    cluster.revise({"weights": {"withdrawn": [19]}})
    cluster.up().quorra("cancel", 20)
    cluster.quorra("export")
    with pickle.loads(pickled) as maps:
        assert maps.depth_max.item() == 19
        for changed in "kept_max", "depth_confidence_upper":
            with pytest.raises(quorra.Expired):
                maps[changed].load()
