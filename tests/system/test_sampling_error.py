"""Confidence intervals for the true percentiles, and studies that stop once those are narrow."""

import subprocess

import numpy as np
import pytest
import xarray
from scipy import stats

import quorra
from support.cluster import QUORRA
from support.studies import ENSEMBLE, synthetic_study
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


def stopping_study(make_cluster, tolerance: float, changes: dict = {}):
    runs = {"stop_at": [12, 36]}
    study = {"percentiles": [50], "fields": {"depth": {"tolerance": tolerance}}, "runs": runs}
    return make_cluster(synthetic_study(48, changes={**study, **changes}))


def sampling_error(runs: int) -> float:
    """What the exact medians of the first runs would be judged to have."""
    steps, cells = (index.ravel() for index in np.indices((ENSEMBLE.steps, ENSEMBLE.cells)))
    ordered = np.sort(ENSEMBLE.values(range(runs), cells, steps), axis=0)
    low, high = stats.binom.ppf([0.025, 0.975], runs, 0.5).astype(int)
    median = ordered[runs // 2 - 1]
    return np.quantile(np.maximum(median - ordered[low - 1], ordered[high] - median), 0.95)


def test_a_study_stops_at_the_first_count_that_meets_its_tolerance_whoever_dies(make_cluster):
    tolerance = np.sqrt(sampling_error(12) * sampling_error(36))
    cluster = stopping_study(make_cluster, tolerance, {"error": 2})
    plan = " ".join(
        subprocess.check_output([QUORRA, "plan", cluster.study_file], text=True).split()
    )
    running = cluster.start_run()
    cluster.wait_for_committed(10)
    cluster.kill(cluster.leader()["name"])
    cluster.kill("launcher")

    assert running.wait() == 0

    assert "ends after 12 or 36 runs" in plan and "This holds at every epoch" in plan
    report = " ".join((cluster.dir / "report.txt").read_text().split())
    assert "stopped at 36 of its 48 runs" in report
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        assert sorted(maps.run.values) == list(range(36))
        assert "depth meets its tolerance" in maps.attrs["tolerance_verdict"]
        assert maps.attrs["tolerance_verdict"] in report
        assert maps.attrs["stated_error_verdict"].startswith(
            "Every cell is within the stated error."
        )
    assert "36 of 36 runs counted" in cluster.run().stdout

    cluster.revise({"fields": {"depth": {"tolerance": tolerance / 10}}})
    assert "48 of 48 runs counted" in cluster.run().stdout
    assert "does not meet" in quorra.open(cluster.up().dir).attrs["tolerance_verdict"]
    judged = Viewer(cluster).json("/v1/tolerances")["fields"]["depth"]
    assert judged["errors"][0] == pytest.approx(sampling_error(48), rel=0.1)


@pytest.mark.parametrize("cells, met", [(2000, True), (100_000, False)])
def test_a_few_wet_series_meet_a_tolerance_only_if_they_are_all_that_there_is(
    make_cluster, cells, met
):
    changes = {"cells": cells, "steps": 1, "percentiles": [50]}
    cluster = make_cluster({**changes, "fields": {"depth": {"tolerance": 100}}}).up()
    for run in range(8):
        with quorra.attach(np.arange(cells), dir=cluster.dir, run=run) as attempt:
            attempt.send("depth", 0, np.where(np.arange(cells) < cells / 100, run, 0.0))

    judged = Viewer(cluster).json("/v1/tolerances")

    assert judged["fields"]["depth"]["series"] in (20, 21)
    assert judged["met"] == met and ("too few" in judged["verdict"]) != met


def test_sobols_points_get_the_wider_intervals_that_their_worst_case_needs(make_cluster):
    even = {"distribution": "uniform", "min": 0, "max": 1}
    inputs: dict = {"design": {"sampling": "sobol"}, "parameters": {"x": even, "y": even}}
    fields = {"depth": {"sampling_error": True, "tolerance": 7}}
    changes: dict = {"cells": CELLS, "steps": 1, "percentiles": [50], "error": 0, "fields": fields}
    cluster = make_cluster({**changes, **inputs, "runs": {"count": 40}}).up()
    for run in range(40):
        send(cluster, run, np.full(CELLS, run + 1))

    maps = quorra.open(cluster.dir).isel(step=0, cell=0, percentile=0)

    # Forty independent draws would give the ranks 14 and 27.
    assert [float(maps["depth" + end]) for end in ENDS] == pytest.approx([11, 30])
    assert "does not meet" in maps.attrs["tolerance_verdict"]


@pytest.mark.parametrize(
    "changes, words",
    [
        ({"fields": {"depth": {}}}, "needs a field with a `tolerance`"),
        ({"percentiles": [50, 95]}, "set no limit to the true p95"),
        ({"runs": {"stop_at": [500]}}, "must lie from 1 to runs.count"),
        ({"design": {"table": "sorted.csv"}}, "Shuffle the table's rows"),
        ({"design": {"table": "shuffled.csv"}}, ""),
    ],
)
def test_counts_that_could_not_soundly_be_judged_are_refused(make_cluster, changes, words):
    cluster = stopping_study(make_cluster, 1)
    cluster.revise({"runs": {"count": 400}})
    cluster.revise(changes)
    for name, step in (("sorted", 1), ("shuffled", 151)):
        rows = "".join(f"{run * step % 400},mesh{run % 3}\n" for run in range(400))
        (cluster.home / f"{name}.csv").write_text("inflow,mesh\n" + rows)

    plan = subprocess.run([QUORRA, "plan", cluster.study_file], capture_output=True, text=True)

    assert words in plan.stderr and bool(plan.returncode) == bool(words)
