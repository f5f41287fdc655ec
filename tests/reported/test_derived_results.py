"""What is still wrong with saved maps, open datasets, and the number for dry ground."""

from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, send_runs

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


@pytest.mark.xfail(strict=True, reason="a failure widens an epoch's intervals between two reads")
def test_a_datasets_intervals_fit_together_although_runs_fail(make_cluster: MakeCluster) -> None:
    study = {"cells": 2, "runs": {"count": 30}, "fields": {"depth": {"sampling_error": True}}}
    cluster = make_cluster(TINY | study).up()
    send_runs(cluster, VALUES.repeat(2, axis=1))
    upper = quorra.open(cluster.dir).depth_confidence_upper
    first = upper.sel(cell=0).item()
    cluster.quorra("cancel", *range(20, 28))
    assert upper.sel(cell=1).item() == first
