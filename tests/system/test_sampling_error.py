"""Confidence intervals for the true percentiles, and studies that stop once those are narrow."""

import numpy as np
import xarray
from scipy import stats

import quorra
from support.viewer import Viewer

CELLS = 600
ENDS = ("_confidence_lower", "_confidence_upper")


def send(cluster, run: int, row: np.ndarray) -> None:
    with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=run) as attempt:
        attempt.send("depth", 0, row)


def test_the_interval_holds_the_true_percentile_although_the_largest_runs_are_uncounted(
    make_cluster,
):
    runs, uncounted = 160, 12
    changes = {"cells": CELLS, "steps": 1, "percentiles": [5, 50, 80, 99], "error": 0}
    fields = {"depth": {"sampling_error": True}}
    cluster = make_cluster({**changes, "fields": fields, "runs": {"count": 200}}).up()
    api = Viewer(cluster)
    claims = [{"run": run, "attempt": 1, "owner": "test"} for run in range(runs, runs + uncounted)]
    api.json("/v1/claims", {"claims": claims})
    api.json("/v1/cancellations", {"runs": [runs, runs + 1]})
    ordered = np.sort(np.random.default_rng(3).normal(size=(runs + uncounted, CELLS)), axis=0)
    for run in range(runs):
        send(cluster, run, ordered[run].astype("f4"))

    live = quorra.open(cluster.dir).isel(step=0)

    assert live.attrs["uncounted_runs"] == uncounted
    shares = live.percentile.values / 100
    truth = stats.norm.ppf(shares)[:, None]
    lower, upper = (live["depth" + end].values for end in ENDS)
    assert np.all(np.mean((lower <= truth) & (truth <= upper), axis=1) >= 0.95)
    assert np.mean(live.depth.sel(percentile=80) < truth[2]) > 0.9  # the estimates are too low
    padded = np.vstack([np.full(CELLS, -np.inf), ordered[:runs], np.full(CELLS, np.inf)])
    low, high = stats.binom.ppf([[0.025], [0.975]], runs + uncounted, shares).astype(int)
    np.testing.assert_allclose(lower, padded[np.maximum(low - uncounted, 0)], rtol=1e-6)
    np.testing.assert_allclose(upper, padded[np.minimum(high + 1, runs + 1)], rtol=1e-6)

    cluster.quorra("export")
    with xarray.open_dataset(cluster.dir / "maps.nc") as saved:
        assert saved.attrs["uncounted_runs"] == uncounted
        for end in ENDS:
            xarray.testing.assert_identical(saved["depth" + end].isel(step=0), live["depth" + end])
    asked = "statistics=p99,max&planes=confidence_upper,estimate&cells=7&format=json"
    largest = float(live.depth_max[7])
    values = api.json(f"/v1/maps/depth?{asked}")["values"]
    assert np.ravel(values).tolist()[::2] == [None, None] and values[1][1] == [[largest]]


def test_a_file_has_confidence_intervals_only_if_they_are_asked_for(make_cluster):
    cluster = make_cluster({"cells": CELLS, "steps": 1}).up()
    for run in range(8):
        send(cluster, run, np.full(CELLS, run))

    cluster.quorra("export")
    cluster.quorra("export", cluster.home / "more.nc", "--sampling-error")

    with xarray.open_dataset(cluster.dir / "maps.nc") as plain:
        assert "depth_confidence_lower" not in plain
    with xarray.open_dataset(cluster.home / "more.nc") as more:
        median = more.sel(percentile=50, step=0, cell=5)
        np.testing.assert_allclose([median["depth" + end] for end in ENDS], [0, 7], rtol=1e-6)
