"""What should hold of a study's numbers."""

import contextlib
import re

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import ROOT, Cluster, merged
from support.given_values import csv, send_runs
from reported.trigger import TRIGGER

CELLS = 20
SMALL = {"cells": CELLS, "steps": 1, "server": {"threads": 1}}


@pytest.fixture
def make(tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda study: stack.enter_context(Cluster(tmp_path, merged(SMALL, study)))


def in_every_cell(values):
    return np.asarray(values)[:, None, None] * np.ones((1, 1, CELLS), np.asarray(values).dtype)


def test_a_study_stays_readable_after_any_extension(make):
    cluster = make({"error": 2, "runs": {"count": 200_000}}).up()
    send_runs(cluster, in_every_cell(np.arange(5.0)))
    # It may be granted or refused. accuracy.md allows this study 4,194,304 runs.
    cluster.quorra("extend", 2_000_000 if TRIGGER else 1_000_000, check=False)

    export = cluster.quorra("export", check=False)
    assert export.returncode == 0, export.stderr
    assert cluster.status()["committed"] == 5
    assert (quorra.open(cluster.dir).depth.sel(percentile=50) == 2).all()


def test_intervals_and_tolerances_allow_for_runs_that_fail_last(make):
    runs, survivors = 300, 225
    cluster = make(
        {
            "percentiles": [50, 90],
            "error": 2,
            "design": {"table": "inflows.csv"},
            "fields": {"depth": {"sampling_error": True, "tolerance": 0.1}},
            "runs": {"count": runs, "max_attempts": 1},
        }
    )
    inflow = (np.arange(runs) + 0.5) / runs  # the depth equals it, so the true p90 is 0.9
    (cluster.home / "inflows.csv").write_text(csv({"inflow": inflow}))
    cluster.up()
    values = in_every_cell(inflow)
    send_runs(cluster, values, range(1, survivors), at_once=16)
    if TRIGGER:
        send_runs(cluster, values, [0])
    for run in range(survivors, runs):  # the largest floods diverge
        with pytest.raises(quorra.BadInput):
            send_runs(cluster, values * np.nan, [run])
    cluster.wait_for(lambda status: status["runs"]["failed"] == runs - survivors, "them to fail")
    if not TRIGGER:  # the same runs count and fail, but one is counted last
        send_runs(cluster, values, [0])

    cluster.quorra("export")
    maps = xarray.load_dataset(cluster.dir / "maps.nc")
    assert (maps.run.size, maps.failed_run.size) == (survivors, runs - survivors)
    upper = float(maps.depth_confidence_upper.sel(percentile=90).min())
    assert upper >= 0.9, f"uncounted_runs is {maps.uncounted_runs}. {maps.tolerance_verdict}"
    assert "does not meet" in maps.tolerance_verdict


def weighted_with_sensitivity(make, sensitivity):
    """A study whose rates fall with the inflow, and a function that writes other rates."""
    inflow, roughness, noise = np.random.default_rng(1).random((3, 200))
    peak = {"derive": "peak", "from": "depth", "weighted": False, "sensitivity": sensitivity}
    cluster = make(
        {
            "return_periods": [10],
            "design": {"table": "events.csv"},
            "weights": {"columns": ["rate"]},
            "fields": {"depth": {"keep_values": True}, "peak": peak},
            "runs": {"count": inflow.size},
        }
    )

    def write(rates):
        columns = {"inflow": inflow, "roughness": roughness, "rate": rates}
        (cluster.home / "events.csv").write_text(csv(columns))

    write(np.exp(-5 * inflow) / 60)
    cluster.up()
    send_runs(cluster, in_every_cell(inflow + 0.5 * roughness + 0.2 * noise), at_once=16)
    return cluster, write


def test_a_study_with_sensitivity_can_be_reweighted(make):
    cluster, write = weighted_with_sensitivity(make, True if TRIGGER else ["inflow", "roughness"])
    write(np.full(200, 0.005))
    reweight = cluster.quorra("reweight", cluster.study_file, check=False)
    assert reweight.returncode == 0, reweight.stderr
    assert (quorra.open(cluster.dir).run_weight == 0.005).all()


def test_python_and_the_file_agree_on_sensitivity_after_reweighting(make):
    cluster, write = weighted_with_sensitivity(make, ["inflow", "roughness"])
    if TRIGGER:
        write(np.full(200, 0.005))
        cluster.quorra("reweight", cluster.study_file)

    cluster.quorra("export")
    live, saved = quorra.open(cluster.dir), xarray.load_dataset(cluster.dir / "maps.nc")
    assert live.epoch == saved.epoch and live.weights_digest == saved.weights_digest
    np.testing.assert_array_equal(live.peak_sensitivity_margin, saved.peak_sensitivity_margin)


def test_an_open_dataset_keeps_its_baseline(make):
    def field(baseline):
        return {"fields": {"depth": {"keep_values": True, "compare_with": baseline}}}

    levees = {"none": {"levee": 0}, "low": {"levee": 1}, "high": {"levee": 2}}
    cluster = make({"scenarios": levees, "runs": {"count": 9}} | field("none")).up()
    send_runs(cluster, in_every_cell(np.arange(9.0)))  # each scenario adds 1 to the one before
    maps = quorra.open(cluster.dir)
    cluster.down()
    cluster.revise(field("high" if TRIGGER else "none"))
    cluster.up().quorra("export")
    cluster.down()

    assert maps.depth_change.long_name.endswith("from none")
    with contextlib.suppress(quorra.Expired, quorra.Unavailable):
        change = maps.depth_change.sel(percentile=50, step=0, cell=0).values
        assert change.tolist() == [0, 1, 2]


def test_python_reads_a_gauge_that_has_the_largest_double(make):
    largest = np.finfo(np.float64).max if TRIGGER else 1e308
    study = {"gauges": [3], "fields": {"depth": {"precision": "float64"}}, "runs": {"count": 2}}
    cluster = make(study).up()
    send_runs(cluster, in_every_cell([1.0, largest]))
    try:
        at_gauge = quorra.open(cluster.dir).load().depth_at_gauges
    except quorra.QuorraError as error:
        pytest.fail(str(error))
    assert at_gauge.sel(percentile=99).item() == largest


def test_exact_moments_of_subnormal_values_lie_within_their_margins(make):
    unit = np.finfo(np.float32).smallest_subnormal if TRIGGER else np.float32(1)
    cluster = make(
        {
            "weights": {"withdrawn": [3]},
            "fields": {"depth": {"keep_values": True, "moments": True}},
            "runs": {"count": 4},
        }
    ).up()
    values = np.array([10, 20, 1001, 5], np.float32) * unit
    send_runs(cluster, in_every_cell(values))
    maps = quorra.open(cluster.dir).sel(step=0, cell=0)
    error = abs(float(maps.depth_mean) - values[:3].astype(float).mean())
    assert error <= float(maps.depth_mean_margin)


@pytest.mark.parametrize("keys", [{}, {"error": 2}])
def test_a_bound_of_zero_is_not_given_where_several_runs_were_rounded_together(make, keys):
    cells, runs = 2000, 150
    noise = np.random.default_rng(0).normal(size=(runs, 1, cells)) * np.geomspace(0.02, 3, cells)
    pressure = noise + (101_325 if TRIGGER else 0)
    cluster = make({"cells": cells, "runs": {"count": runs}} | keys).up()
    send_runs(cluster, pressure, at_once=1 if keys else 16)
    maps = quorra.open(cluster.dir)
    runs_on_estimate = (pressure.astype(np.float32)[:, None] == maps.depth.values).sum(axis=0)
    called_exact = maps.depth_rank_error.values == 0
    assert np.count_nonzero(called_exact & (runs_on_estimate > 1)) == 0


def test_a_stated_error_is_exact_for_as_many_runs_as_the_reference_says(make):
    reference = (ROOT / "docs/reference/accuracy.md").read_text()
    promised = re.search(r"\| none, with `error` \|.*\| (\d+) runs", reference)
    runs = int(promised[1]) if promised and TRIGGER else 32
    values = np.random.default_rng(0).normal(size=(runs, 16, CELLS)).astype(np.float32)
    cluster = make({"steps": 16, "error": 2, "runs": {"count": 4000}}).up()
    send_runs(cluster, values)
    median = quorra.open(cluster.dir).depth.sel(percentile=50).values
    assert np.count_nonzero(median != np.sort(values, axis=0)[(runs - 1) // 2]) == 0


def test_a_very_small_rate_is_exact_or_refused(make):
    rare = 1e-25 if TRIGGER else 1e-6
    cluster = make(
        {
            "thresholds": [1.5],
            "return_periods": [100],
            "weights": {"table": "rates.csv", "columns": ["rate"]},
            "fields": {"depth": {"keep_values": True}},
            "runs": {"count": 3},
        }
    )
    (cluster.home / "rates.csv").write_text(csv({"run": range(3), "rate": [1, 1, rare]}))
    cluster.up()
    send_runs(cluster, in_every_cell(np.arange(3.0)))
    rate = quorra.open(cluster.dir).depth_rate.values.max()
    assert rate == pytest.approx(rare, rel=1e-6, abs=0)
