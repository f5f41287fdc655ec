"""From a map back to a run: which set the maximum, which is nearest, and which stand far off."""

import json
import re
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from osgeo import gdal

import quorra
from support.cluster import Cluster, MakeCluster
from support.given_values import csv, send_runs
from support.synthetic import Array
from support.viewer import Viewer, page_link

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # the tests read `warning`

RUNS, NX, NY, ERROR = 60, 50, 40, 0.01
CELLS = NX * NY
_RANDOM = np.random.default_rng(11)
WIDTH = np.round(_RANDOM.uniform(50, 150, RUNS), 1)
_WATER = WIDTH[:, None, None] / 50 - np.arange(CELLS) / 400
DEPTH = np.maximum(_WATER + _RANDOM.normal(0, 0.3, (RUNS, 2, CELLS)), 0).astype("f4")
PEAK = DEPTH.max(axis=1).astype(float)
KEPT_PEAK = {"derive": "peak", "from": "depth", "keep_values": True}


def run_of(extreme: Any, values: Array, runs: Any = slice(None)) -> Any:
    """NumPy's argmin and argmax also give the first of the runs that tie."""
    ids, chosen = np.arange(len(values))[runs], values[runs]
    return np.where(chosen.min(axis=0) < chosen.max(axis=0), ids[extreme(chosen, axis=0)], np.nan)


def distances(values: Array, to: Array) -> Any:
    varies = values.min(axis=0) < values.max(axis=0)
    return np.sqrt(((values - to)[:, varies] ** 2).mean(axis=1))


def percentile(values: Array, which: float) -> Any:
    return np.percentile(values, which, axis=0, method="inverted_cdf")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    study = {
        "cells": CELLS,
        "steps": 2,
        "mesh": {"shape": [NX, NY], "spacing": [2, 3]},
        "design": {"table": "runs.csv"},
        "fields": {
            "depth": {"keep_values": True},
            "peak": KEPT_PEAK | {"units": "m"},
            "rough": KEPT_PEAK | {"absolute_error": ERROR},
            "low": {"derive": "lowest", "from": "depth"},
        },
        "runs": {"count": RUNS},
    }
    with Cluster(tmp_path_factory.mktemp("single"), study) as one:
        (one.home / "runs.csv").write_text(csv({"width": WIDTH}))
        send_runs(one.up(), DEPTH, _RANDOM.permutation(RUNS))
        yield one


def test_the_runs_of_the_extremes_are_numpys(cluster: Cluster) -> None:
    maps = quorra.ask(cluster.dir, which_run=True)
    assert np.isnan(maps.peak_max_run).any() and np.unique(maps.peak_max_run).size > 10
    assert_array_equal(maps.peak_max_run, run_of(np.argmax, PEAK))
    assert_array_equal(maps.peak_min_run, run_of(np.argmin, PEAK))
    assert_array_equal(maps.depth_max_run, run_of(np.argmax, DEPTH))
    [wet] = np.nonzero(PEAK.max(axis=0))
    named = PEAK[maps.rough_max_run[wet].values.astype(int), wet]
    assert (named >= PEAK.max(axis=0)[wet] - 2 * ERROR).all()

    narrow = quorra.ask(cluster.dir, which_run=True, where="width < 90", fields="peak")
    assert_array_equal(narrow.peak_max_run, run_of(np.argmax, PEAK, WIDTH < 90))


def test_the_servers_give_the_same_map_to_a_gis(cluster: Cluster) -> None:
    file = cluster.home / "runs.tif"
    cluster.quorra("export", file, "--map", "peak_max_run,rough_max_run")
    exact, rough = gdal.Open(str(file)).ReadAsArray()[:, ::-1].reshape(2, -1)
    assert_array_equal(exact, run_of(np.argmax, PEAK))
    assert_array_equal(rough, quorra.ask(cluster.dir, which_run=True).rough_max_run)
    status, body = Viewer(cluster).request("/v1/maps/low?statistics=max_run")
    assert status == 400 and b"keep_values" in body


def test_a_table_names_the_worst_run_of_each_feature(cluster: Cluster) -> None:
    (cluster.home / "houses.csv").write_text("name,x,y\nmill,21,31\nfarm,61,61\n")
    file, layer = cluster.home / "worst.csv", cluster.home / "houses.csv"
    cluster.quorra("export", file, "--at", layer, "--field", "peak", "--which-run")
    assert list(pandas.read_csv(file).max_run) == list(PEAK[:, [510, 1030]].argmax(axis=0))


def test_the_page_names_the_run_under_the_pointer(cluster: Cluster, page: Any) -> None:
    page.open(page_link(cluster) + "#field=peak&quantity=maxRun")
    assert "the run that set its maximum" in page.caption
    for place in (0.11, 0.11), (0.51, 0.31), (0.91, 0.51):
        reading = page.point_at(*place)
        assert reading.text.startswith(f"run {PEAK[:, reading.cell].argmax()}\n")


def test_the_page_names_no_run_where_the_water_never_comes(
    make_cluster: MakeCluster, page: Any
) -> None:
    arrival = {"derive": "arrival_time", "from": "depth", "above": 0, "keep_values": True}
    study = {"cells": 2, "steps": 2, "time": {"step": 1}, "mesh": {"shape": [2, 1]}}
    cluster = make_cluster(study | {"fields": {"depth": {}, "arrival": arrival}}).up()
    send_runs(cluster, np.array([[[1, 0], [1, 0]], [[0, 0], [1, 0]]], float))
    page.open(page_link(cluster) + "#field=arrival&quantity=maxRun")
    said = [page.point_at(across, 0.5).text.partition("\n")[0] for across in (0.25, 0.75)]
    assert said == ["run 1", "never"]


def test_the_nearest_run_is_numpys(cluster: Cluster) -> None:
    right = distances(PEAK, percentile(PEAK, 95))
    answer = quorra.ask(cluster.dir, nearest="peak_p95", fields="peak")
    assert_allclose(answer.run_distance, right, rtol=1e-12)
    assert (answer.nearest_run, answer.nearest_to) == (right.argmin(), "peak_p95")
    said = cluster.quorra("runs", "--nearest", "peak_p95").stdout
    assert f"Run {right.argmin()} is nearest to peak_p95. It differs by {right.min():.3g} m" in said

    [wide] = np.nonzero(WIDTH > 100)
    options = "--nearest", "depth_p80", "--percentile", "80", "--where", "width > 100", "--json"
    listed = json.loads(cluster.quorra("runs", *options).stdout)["runs"]
    both_steps = DEPTH[wide].astype(float)
    right = distances(both_steps, percentile(both_steps, 80))
    assert [one["run"] for one in listed] == list(wide[right.argsort()])
    assert_allclose([one["distance"] for one in listed], np.sort(right), rtol=1e-12)

    total = quorra.ask(cluster.dir, totals={"volume": "peak"}, nearest="volume_p50")
    assert total.nearest_run == PEAK.sum(axis=1).argsort()[RUNS // 2 - 1]


@pytest.mark.parametrize(
    "name, complaint",
    [("peak_p42", "no map is called"), ("peak_p*", "needs one map"), ("low_p50", "no map is")],
)
def test_a_map_that_no_run_can_be_near_is_refused(
    cluster: Cluster, name: str, complaint: str
) -> None:
    result = cluster.quorra("runs", "--nearest", name, check=False)
    assert result.returncode == 2 and complaint in result.stderr


def test_scenarios_withdrawals_and_dry_marks_hold(make_cluster: MakeCluster) -> None:
    level = np.where(PEAK > 0, PEAK + 100, np.nan).astype("f4")
    withdrawn = int(WIDTH[1::2].argmax()) * 2 + 1
    study = {
        "cells": CELLS,
        "steps": 1,
        "scenarios": {"bare": {}, "levee": {}},
        "weights": {"withdrawn": [withdrawn]},
        "fields": {"depth": {"keep_values": True, "missing": -9999}},
        "runs": {"count": RUNS},
    }
    cluster = make_cluster(study)
    send_runs(cluster.up(), level)
    levee = np.setdiff1d(np.arange(1, RUNS, 2), withdrawn)
    answer = quorra.ask(cluster.dir, which_run=True, nearest="depth_levee_p50").squeeze()
    marked = np.nan_to_num(level, nan=-9999).astype(float)
    right = run_of(np.argmax, marked, levee)
    assert_array_equal(answer.depth_max_run.sel(scenario="levee"), right)
    _, served = Viewer(cluster).maps(statistics="max_run", scenario="levee")
    assert_array_equal(served.ravel(), right)

    lowest = np.where(np.isnan(level), np.inf, level)[levee].min(axis=0)
    filled = np.maximum(marked[levee], np.where(np.isinf(lowest), 0, lowest))
    squares = distances(filled, percentile(filled, 50)) ** 2
    mismatches = (marked[levee] > 0) != (percentile(marked[levee], 50) > 0)
    varying, differing = ((np.ptp(one, axis=0) > 0).sum() for one in (filled, marked[levee]))
    sums = squares * varying + squares.mean() * mismatches.sum(axis=1)
    assert_allclose(answer.run_distance[levee], np.sqrt(sums / differing), 1e-12)
    assert np.isnan(answer.run_distance).sum() == RUNS - levee.size


@pytest.mark.parametrize("field", ["peak", "arrival"])
def test_a_run_that_alone_floods_the_town_is_not_near_the_median(
    make_cluster: MakeCluster, field: str
) -> None:
    runs, steps, river = 5, 8, 10
    level = np.full((runs, steps, 100), np.nan, "f4")
    for run in range(runs):
        level[run, runs - run :, :river] = 100 + run
    level[2, -1, river:] = 105  # in the river, this run is the median
    arrival = {"derive": "arrival_time", "from": "depth", "above": 1, "keep_values": True}
    peak = {"derive": "peak", "from": "depth", "keep_values": True}
    fields = {"depth": {"missing": -9999}, "peak": peak, "arrival": arrival}
    study = {"cells": 100, "steps": steps, "time": {"step": 60}, "fields": fields}
    cluster = make_cluster(study | {"runs": {"count": runs}})
    send_runs(cluster.up(), level)
    assert int(quorra.ask(cluster.dir, nearest=f"{field}_p50").nearest_run) in (1, 3)


def report_of(make_cluster: MakeCluster, peaks: Array) -> str:
    fields = {"depth": {"keep_values": True, "units": "m"}}
    study = {"cells": CELLS, "steps": 1, "fields": fields, "runs": {"count": len(peaks)}}
    cluster = make_cluster(study)
    send_runs(cluster.up(), peaks.astype("f4"))
    (cluster.dir / "report.txt").write_text(" runs counted, ")  # so that the export renews it
    cluster.quorra("export")
    return (cluster.dir / "report.txt").read_text()


def test_the_report_names_a_mild_run_in_feet(make_cluster: MakeCluster) -> None:
    peaks, in_feet = PEAK.copy(), WIDTH.argsort()[5]
    peaks[in_feet] /= 0.3048
    report = report_of(make_cluster, peaks)
    assert re.findall(r"run (\d+) +depth reaches", report) == [str(in_feet)]
    counts = np.bincount(peaks.argmax(axis=0)[peaks.max(axis=0) > 0])
    assert f"run {counts.argmax()} in {100 * counts.max() / counts.sum():.2g}%" in report


def test_the_report_names_no_run_of_a_heavy_tail(make_cluster: MakeCluster) -> None:
    size = (1 - (np.arange(RUNS) + 0.5) / RUNS) ** -1.0  # Pareto's, whose mean is infinite
    report = report_of(make_cluster, np.maximum(size[:, None] - np.arange(CELLS) / 20, 0))
    assert size[-1] > 2.9 * size[-2] and "stand far" not in report
    assert f"run {RUNS - 1} in all" in report
