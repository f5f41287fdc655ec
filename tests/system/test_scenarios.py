"""Scenarios share a study and its draws, and never a map."""

import csv
import signal
from typing import Any

import numpy as np
import pytest
import xarray

import quorra
from support.browser import Browser
from support.cluster import TIMEOUT_S, Cluster, MakeCluster
from support.exports import export
from support.viewer import Viewer, page_link

CELLS = 48
PERCENTILES = [5, 50, 95]
UNIFORM = {"distribution": "uniform", "min": 0, "max": 1}
STUDY: dict[str, Any] = {
    "cells": CELLS,
    "steps": 2,
    "percentiles": PERCENTILES,
    "gauges": [7],
    "mesh": {"shape": [8, 6]},
    "parameters": {"inflow": UNIFORM, "rough": UNIFORM},
    "scenarios": {"raised": {"levee": 2.5}, "baseline": {"levee": 0}},
    "fields": {
        "depth": {"sensitivity": ["inflow", "rough"], "sampling_error": True},
        "peak": {
            "derive": "peak",
            "from": "depth",
            "keep_values": True,
            "sampling_error": True,
            "compare_with": "baseline",
        },
    },
}


def depths(inflow: float, rough: float, levee: float, **_: Any) -> Any:
    """[step][cell]. Each design follows another input, and leaves other cells dry."""
    level = 4 * rough if levee else 3 * inflow
    return np.maximum(level * np.array([[0.5], [1]]) - np.arange(CELLS) / 16, 0).astype("f4")


def send(cluster: Cluster, runs: Any) -> None:
    listed = Viewer(cluster).json("/v1/runs")["runs"]
    for run in map(int, runs):
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=run) as attempt:
            for step, values in enumerate(depths(**listed[run]["parameters"])):
                attempt.send("depth", step, values)


def sent(maps: xarray.Dataset, scenario: str) -> dict[float, Any]:
    """By the draw's inflow."""
    own = maps.run_scenario.values == scenario
    columns = [maps[f"parameter_{name}"].values[own] for name in ("inflow", "rough", "levee")]
    return {row[0]: depths(*row) for row in zip(*columns)}


def exact(values: Any) -> Any:
    return np.percentile(values, PERCENTILES, axis=0, method="inverted_cdf")


def check(maps: xarray.Dataset, error: float | None = None) -> None:
    assert maps.depth.dims == ("scenario", "percentile", "step", "cell")
    baseline = sent(maps, "baseline")
    for scenario in maps.scenario.values:
        own, draws = maps.sel(scenario=scenario), sent(maps, scenario)
        values = np.array(list(draws.values()))
        assert (own.depth_lower <= exact(values)).all() and (exact(values) <= own.depth_upper).all()
        assert (own.depth_confidence_upper >= own.depth_upper).all()
        np.testing.assert_array_equal(own.depth_max, values.max(0))
        np.testing.assert_array_equal(own.depth_at_gauges, exact(values)[..., [7]])
        assert (abs(own.depth_mean - values.mean(0, "f8")) <= own.depth_mean_margin).all()
        np.testing.assert_array_equal(own.peak, exact(values.max(1)))
        changes = [draws[draw].max(0) - baseline[draw].max(0) for draw in draws if draw in baseline]
        np.testing.assert_array_equal(own.peak_change, exact(changes))
        if error is not None:
            ends = np.percentile(values, [50 - error, 50 + error], axis=0, method="inverted_cdf")
            median = own.depth.sel(percentile=50)
            assert (ends[0] <= median).all() and (median <= ends[1]).all()


@pytest.mark.parametrize(
    "kind", [{"error": 4}, {"estimator": "bracketed"}, {"estimator": "compact"}]
)
def test_each_scenario_has_the_maps_of_its_own_runs_through_kills(
    make_cluster: MakeCluster, kind: dict[str, Any]
) -> None:
    cluster = make_cluster(STUDY | kind | {"runs": {"count": 200}}).up()
    assert np.isnan(quorra.open(cluster.dir).peak_change).all()
    order = np.random.default_rng(1).permutation(200)
    send(cluster, order[:90])
    early = quorra.open(cluster.dir, patience=TIMEOUT_S)
    cluster.kill("rank-0", signal.SIGKILL)
    send(cluster, order[90:])
    live = quorra.open(cluster.dir, patience=TIMEOUT_S).load()
    check(early)
    cluster.kill_everything()

    with xarray.open_dataset(export(cluster.up(), "all.nc")) as saved:
        xarray.testing.assert_equal(saved, live)
        assert all(saved[name].long_name == live[name].long_name for name in live.variables)
    check(live, kind.get("error"))
    assert live.scenario.values.tolist() == ["raised", "baseline"]
    assert sent(live, "raised").keys() == sent(live, "baseline").keys()
    assert live.depth_main_input.sel(step=1, cell=0).values.tolist() == [1, 0]


def test_a_column_assigns_the_scenarios(make_cluster: MakeCluster) -> None:
    design = {"table": "runs.csv", "scenario": "option"}
    cluster = make_cluster(STUDY | {"design": design, "runs": {"count": 12}})
    options = ["baseline"] * 5 + ["raised"] * 6 + ["baseline"]
    (cluster.home / "runs.csv").write_text("\ufeff" + "\r\n".join(["option", *options]))
    send(cluster.up(), range(1, 12))

    maps = quorra.open(cluster.dir)

    assert maps.run_scenario.values.tolist() == options[1:]
    check(maps)


def test_no_answer_mixes_scenarios(make_cluster: MakeCluster) -> None:
    fields = STUDY["fields"] | {"depth": {"tolerance": 100}}
    cluster = make_cluster(STUDY | {"fields": fields, "percentiles": [50], "runs": {"count": 30}})
    send(cluster.up(), [*range(0, 30, 2), 1])
    api = Viewer(cluster)

    for route in ("maps/depth?", "maps/peak?", "gauges/depth?", "convergence/depth?"):
        for choice in ("", "scenario=wall"):
            status, text = api.request(f"/v1/{route}{choice}")
            assert status == 400 and b"raised, baseline" in text
    assert api.request("/v1/maps/depth?scenario=raised&compare_with=baseline")[0] == 400
    gauges = api.json("/v1/gauges/depth?scenario=baseline&values=true")
    assert (gauges["runs"], gauges["scenario_runs"]) == (16, 1)
    assert gauges["run_scenario"] == [0] * 15 + [1] and len(gauges["gauges"][0]["values"][0]) == 1
    judged = api.json("/v1/tolerances")
    assert not judged["met"] and "depth in raised meets" in judged["verdict"]
    assert api.json("/v1/accuracy")["fields"]["depth"]["series"] == 2 * 2 * CELLS
    assert "multiple of 2" in cluster.quorra("extend", 31, check=False).stderr


def test_a_raster_has_each_scenarios_change(make_cluster: MakeCluster) -> None:
    from osgeo import gdal

    cluster = make_cluster(STUDY).up()
    send(cluster, range(9))
    maps = quorra.open(cluster.dir)

    raster = gdal.Open(export(cluster, "afflux.tif", "--map", "peak_*_p95_change"))

    expected = maps.peak_change.sel(percentile=95).values.reshape(2, 6, 8)[:, ::-1]
    np.testing.assert_array_equal(raster.ReadAsArray(), expected)
    assert raster.GetRasterBand(1).GetDescription() == "peak_raised_p95_change"


def test_levels_and_their_changes_allow_for_the_draws_that_are_missing(
    make_cluster: MakeCluster,
) -> None:
    rates = 10 ** np.random.default_rng(2).uniform(-7, -1, (2, 30))
    weights = {"table": "rates.csv", "columns": ["today", "wetter"], "withdrawn": [5]}
    fields = STUDY["fields"] | {"depth": {"keep": False}}
    changes = {"fields": fields, "weights": weights, "return_periods": [20, 100]}
    cluster = make_cluster(STUDY | changes | {"runs": {"count": 60}})
    np.savetxt(
        cluster.home / "rates.csv", rates.T, delimiter=",", header="today,wetter", comments=""
    )
    send(cluster.up(), np.random.default_rng(3).permutation([*range(1, 59)]))
    maps = quorra.open(cluster.dir)
    peaks = maps.peak_values.load()

    def level(values: Any, weights: Any, rate: float) -> Any:
        reached = ((values[None] >= values[:, None]) * weights[:, None]).sum(1) >= rate
        return np.where(reached, values, -np.inf).max(0) if rate > 0 else np.inf

    raised, paired = np.arange(1, 30), np.array([1, *range(3, 29)])
    change = peaks.sel(run=2 * paired).values - peaks.sel(run=2 * paired + 1).values
    for name, own in zip(weights["columns"], rates):
        chosen = maps.sel(scenario="raised", weights=name)
        assert float(chosen.missing_rate) == pytest.approx(own[0])
        for variable, draws, values in [
            ("peak_level", raised, peaks.sel(run=2 * raised).values),
            ("peak_change_level", paired, change),
        ]:
            missing = np.delete(own, draws).sum()
            for period in (20, 100):
                found = chosen.sel(return_period=period)
                for suffix, rate in (("", 1 / period), ("_upper", 1 / period - missing)):
                    np.testing.assert_array_equal(
                        found[variable + suffix], level(values, own[draws], rate)
                    )
    with xarray.open_dataset(export(cluster, "all.nc")) as saved:
        xarray.testing.assert_equal(saved, maps)


def test_the_page_shows_one_scenario_or_its_change(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(STUDY).up()
    send(cluster, [*range(9), 11, 13])
    maps = quorra.open(cluster.dir).sel(percentile=95, cell=9)
    page.open(page_link(cluster))
    page.select("field", "peak")

    for scenario, quantity, variable, runs in [
        ("baseline", "percentile", "peak", 6),
        ("raised", "percentile", "peak", 5),
        ("raised", "paired", "peak_change", 4),
    ]:
        page.select("scenario", scenario)
        page.select("quantity", quantity)
        page.wait_for_caption(f"{runs} runs of test, {scenario}")
        reading = page.point_at(1.5 / 8, 1.5 / 6)
        expected = float(maps[variable].sel(scenario=scenario))
        assert reading and reading.value == pytest.approx(expected, rel=1e-4)


def by_column(make_cluster: MakeCluster, rows: list[str], **changes: Any) -> Cluster:
    design = {"table": "runs.csv", "scenario": "option"}
    size = {"cells": 2, "steps": 1, "runs": {"count": len(rows) - 1}}
    cluster = make_cluster(size | {"design": design} | changes)
    (cluster.home / "runs.csv").write_text("\n".join(rows))
    return cluster.up()


def send_values(cluster: Cluster, values: Any) -> None:
    for run, value in enumerate(values):
        with quorra.attach(np.arange(2), dir=cluster.dir, run=run) as attempt:
            attempt.send("depth", 0, np.full(2, float(value)))


@pytest.mark.parametrize("kept", [False, True])
def test_sensitivity_is_to_an_input_as_it_varies_in_the_scenario(
    make_cluster: MakeCluster, kept: bool
) -> None:
    grid = np.indices((7, 7)).reshape(2, -1).T
    wetter = grid * [2, 1] + [5, 0]
    rows = [f"today,0,{x},{y}" for x, y in grid] + [f"wetter,1,{x},{y}" for x, y in wetter]
    fields = {"depth": {"sensitivity": True, "keep_values": kept}}
    cluster = by_column(make_cluster, ["option,levee,inflow,rough", *rows], fields=fields)
    send_values(cluster, np.r_[grid, wetter].sum(1))

    maps = quorra.open(cluster.dir)

    shares = maps.depth_sensitivity.sel(step=0, cell=0)
    np.testing.assert_allclose(shares, [[0, 0.5, 0.5], [0, 0.8, 0.2]], atol=0.01)
    assert "sensitivity_warning" not in maps.attrs
    of_change = "/v1/maps/depth?scenario=wetter&compare_with=today&statistics=unexplained"
    status, text = Viewer(cluster).request(of_change)
    assert status == 400 and b"a change has no sensitivity" in text


def test_a_request_cannot_pair_rows_that_the_study_file_could_not(
    make_cluster: MakeCluster,
) -> None:
    rows = "option,event,flow a,x,1 a,y,2 a,z,3 b,y,2 b,x,1 b,z,3 c,x,2 c,y,3 c,z,4 d,y,2".split()
    api = Viewer(by_column(make_cluster, rows, fields={"depth": {"keep_values": True}}))

    for scenario, words in [("b", b"runs 0 and 3 differ in event"), ("d", b"d has 1 and a has 3")]:
        status, text = api.request(f"/v1/maps/depth?scenario={scenario}&compare_with=a")
        assert status == 400 and words in text
    assert api.request("/v1/maps/depth?scenario=c&compare_with=a")[0] == 200


def test_a_gauges_row_counts_the_runs_of_its_scenario(make_cluster: MakeCluster) -> None:
    fields = {"depth": {"keep_values": True}}
    cluster = by_column(
        make_cluster, ["option", *"aaab"], fields=fields, gauges=[0], weights={"withdrawn": [1]}
    )
    send_values(cluster, range(4))

    with open(export(cluster, "gauges.csv")) as file:
        rows = [(r["scenario"], r["runs"], r["withdrawn_runs"]) for r in csv.DictReader(file)]

    assert rows == [("a", "3", "1"), ("b", "1", "0")]
