"""What is still wrong with saved maps, open datasets, and the number for dry ground."""

from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, csv, saved, send_runs

TINY: dict[str, Any] = {"cells": 1, "steps": 1, "percentiles": [50], **ONE_RANK}
VALUES = np.arange(20.0)[:, None]


@pytest.mark.xfail(strict=True, reason="the identity of maps.nc lacks the uncounted runs")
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


@pytest.mark.xfail(strict=True, reason="dry ground is looked for only in a cell's extremes")
def test_no_mean_rests_on_a_dry_mark_that_lies_between_values(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(TINY | {"fields": {"depth": {"missing": -1, "moments": True}}}).up()
    send_runs(cluster, np.array([[-2], [np.nan], [6]]))
    assert np.isnan(quorra.open(cluster.dir).depth_mean).all()


@pytest.mark.xfail(strict=True, reason="`quorra up` writes no results")
def test_a_withdrawal_by_up_reaches_the_saved_maps(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(TINY | {"fields": {"depth": {"keep_values": True}}}).up()
    send_runs(cluster, VALUES)
    cluster.quorra("export")
    cluster.revise({"weights": {"withdrawn": [19]}})
    cluster.up().down()
    assert saved(cluster).depth_max.item() == 18


@pytest.mark.xfail(strict=True, reason="a file is opened again only if its identity is the same")
def test_a_closed_dataset_outlives_a_harmless_edit(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(TINY).up()
    send_runs(cluster, VALUES)
    cluster.down()
    maps = quorra.open(cluster.dir)
    maps.close()
    cluster.revise({"runs": {"max_attempts": 6}})
    cluster.up().quorra("export")
    assert maps.depth_max.item() == 19


@pytest.mark.xfail(strict=True, reason="an expression's return level is always its high one")
def test_an_arrival_time_in_other_units_has_the_early_return_level(
    make_cluster: MakeCluster,
) -> None:
    fields = {
        "depth": {"weighted": False},
        "at": {"derive": "arrival_time", "from": "depth", "above": 0.5, "keep_values": True},
        "hours": {"expression": "at / 3600", "keep_values": True},
    }
    study = {
        "steps": 20,
        "time": {"start": 0, "step": 3600},
        "fields": fields,
        "weights": {"table": "rates.csv", "columns": ["rate"]},
        "return_periods": [40],
    }
    cluster = make_cluster(TINY | study)
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.01] * 20}))
    send_runs(cluster.up(), np.triu(np.ones((20, 20)))[..., None])
    maps = quorra.open(cluster.dir)
    assert maps.hours_level.item() == maps.at_level.item() / 3600


@pytest.mark.xfail(strict=True, reason="a failure widens an epoch's intervals between two reads")
def test_a_datasets_intervals_fit_together_although_runs_fail(make_cluster: MakeCluster) -> None:
    study = {"cells": 2, "runs": {"count": 30}, "fields": {"depth": {"sampling_error": True}}}
    cluster = make_cluster(TINY | study).up()
    send_runs(cluster, VALUES.repeat(2, axis=1))
    upper = quorra.open(cluster.dir).depth_confidence_upper
    first = upper.sel(cell=0).item()
    cluster.quorra("cancel", *range(20, 28))
    assert upper.sel(cell=1).item() == first
