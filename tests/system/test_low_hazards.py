"""The 100-year arrival time is an early one, and the 100-year lowest value a low one."""

import re
from typing import Any

import numpy as np
import pytest
import xarray
from osgeo import gdal

import quorra
from support.browser import Browser
from support.cluster import Cluster, MakeCluster
from support.exports import export
from support.given_values import ONE_RANK, csv, saved, send_runs
from support.hazard import level
from support.viewer import Viewer, page_link

DRAWS, STEPS, CELLS, PERIODS, WITHDRAWN = 20, 12, 60, [0.1, 10, 100, 10_000], 21
RATES = np.geomspace(0.2, 1e-4, DRAWS)
# Rarer floods travel faster, and none gets to the last cells.
_SPEEDS = np.linspace(1, 4, 2 * DRAWS) * np.random.default_rng(2).uniform(0.8, 1.2, 2 * DRAWS)
VALUES = (_SPEEDS[:, None, None] * np.arange(1, STEPS + 1)[:, None] - np.arange(CELLS)).round()
WET = VALUES > 0
DERIVED = {"arrival": np.where(WET.any(1), WET.argmax(1), np.inf), "ebb": VALUES.min(1)}
COUNTED = np.delete(np.arange(DRAWS), WITHDRAWN // 2)
MISSING = RATES[WITHDRAWN // 2]


def lowest(values: np.ndarray, period: float, missing: float = 0) -> np.ndarray:
    return -level(-values[COUNTED], RATES[COUNTED], period, missing)


@pytest.fixture
def study(make_cluster: MakeCluster) -> Cluster:
    kept: dict[str, object] = {
        "from": "depth",
        "keep_values": True,
        "sampling_error": True,
        "thresholds": [-3, 5],
    }
    fields: dict[str, dict[str, object]] = {
        "depth": {"keep": False},
        "arrival": {**kept, "derive": "arrival_time", "above": 0},
        "ebb": {**kept, "derive": "lowest", "compare_with": "now"},
        "drop": {"expression": "-depth", "keep": False},
        "mirror": {**kept, "derive": "peak", "from": "drop", "low_is_worse": False},
    }
    cluster = make_cluster(
        {
            "cells": CELLS,
            "steps": STEPS,
            "time": {"step": 1},
            "mesh": {"shape": [CELLS, 1]},
            "return_periods": PERIODS,
            "scenarios": {"now": {"levee": 0}, "raised": {"levee": 1}},
            "weights": {"table": "rates.csv", "columns": ["rate"], "withdrawn": [WITHDRAWN]},
            "fields": fields,
            "runs": {"count": 2 * DRAWS},
        }
    )
    (cluster.home / "rates.csv").write_text(csv({"rate": RATES}))
    send_runs(cluster.up(), VALUES)
    return cluster


def check(maps: xarray.Dataset) -> None:
    same, near = np.testing.assert_array_equal, np.testing.assert_allclose
    raised = {name: values[1::2] for name, values in DERIVED.items()}
    for name, values in (raised | {"ebb_change": raised["ebb"] - DERIVED["ebb"][::2]}).items():
        same(maps[f"{name}_level"], [lowest(values, one) for one in PERIODS])
        same(maps[f"{name}_level_lower"], [lowest(values, one, MISSING) for one in PERIODS])
        assert f"{name}_level_upper" not in maps
    for name, values in raised.items():
        rates, values = RATES[COUNTED], values[COUNTED]
        near(maps[f"{name}_rate"], [rates @ (values <= one) for one in (-3, 5)], rtol=1e-6)
        curve = quorra.hazard_curve(maps, name, cell=20)
        near(curve.rate, [rates @ (values[:, 20] <= one) for one in curve.level.values])
    same(maps.ebb_level_confidence_lower, -maps.mirror_level_confidence_upper)
    same(maps.ebb_level_confidence_upper, -maps.mirror_level_confidence_lower)


def test_every_reader_gets_the_early_or_low_side(study: Cluster) -> None:
    study.quorra("export")
    live, file = quorra.open(study.dir), saved(study)
    for maps in (live, file):
        check(maps.sel(scenario="raised"))
    for name, variable in live.variables.items():
        assert variable.attrs.items() <= file[name].attrs.items()

    curve = quorra.hazard_curve(live, "arrival", cell=20, scenario="raised")
    answer = Viewer(study).json("/v1/hazard/arrival?cell=20&scenario=raised")
    assert answer["levels"] == [*curve.level.values[:-1], "never"]
    np.testing.assert_allclose(answer["rates"], curve.rate)

    # "No data" stands for never, so it cannot stand for "at any time" too.
    chosen = "--map=arrival_raised_rp100*_level_lower"
    raster = gdal.Open(export(study, "a.tif", chosen))
    layers = xarray.load_dataset(export(study, "a.nc", "--gis", chosen))
    right = np.array([lowest(DERIVED["arrival"][1::2], one, MISSING) for one in PERIODS[2:]])
    assert np.isposinf(right).any() and np.isneginf(right).any()
    right[right == np.inf] = np.nan
    np.testing.assert_array_equal(raster.ReadAsArray()[:, 0], right)
    for period, row in zip(PERIODS[2:], right):
        np.testing.assert_array_equal(layers[f"arrival_raised_rp{period}_level_lower"], [row])


def test_the_page_shows_how_early_the_water_comes(study: Cluster, page: Browser) -> None:
    page.open(page_link(study) + "#field=arrival&scenario=raised&cell=20")
    page.wait_for_caption("1-in-100-year level")
    page.settle()
    rows = {row[0]: row[1:3] for row in page.rows("cell-body")}
    right = [lowest(DERIVED["arrival"][1::2], 100, missing)[20] for missing in (0, MISSING)]
    assert list(map(float, rows["100"])) == right
    assert rows["10"] == ["never", "never"] and rows["10000"][1] == "no limit"
    page.select("quantity", "rate")
    page.wait_for_caption("annual rate of being at most")
    page.select("quantity", "levelUpper")
    page.wait_for_caption("the least that missing runs could make")


def test_the_page_opens_on_a_depth_and_draws_arrivals_earlier_as_floods_get_rarer(
    study: Cluster, page: Browser
) -> None:
    page.open(page_link(study) + "#cell=20")
    page.wait_for_caption("mirror, 1-in-100-year level")
    page.select("field", "arrival")
    page.wait_for_caption("arrival, 1-in-100-year level")
    path = page.script(
        "return [...document.querySelectorAll('#hazard-curve path.line')].at(-1).getAttribute('d')"
    )
    across, down = np.reshape(re.findall(r"-?[\d.]+", path), (-1, 2)).astype(float).T
    assert (np.diff(across) <= 0).all() and (np.diff(down) <= 0).all() and np.ptp(down) > 0


@pytest.mark.parametrize("name", ["arrival_time", "warning_time"], ids=["sent", "expression"])
def test_the_return_level_of_any_arrival_time_is_the_early_one(
    make_cluster: MakeCluster, name: str
) -> None:
    kept: dict[str, Any] = {"keep_values": True, "units": "s"}
    fields: dict[str, dict[str, Any]] = {
        "depth": {"keep": False},
        "derived": {"derive": "arrival_time", "from": "depth", "above": 0.1, "keep_values": True},
        "arrival_time": {"steps": 1, **kept},
        "warning_time": {"expression": "max(derived, 0)", **kept},
    }
    weights = {"table": "rates.csv", "columns": ["rate"]}
    study = {
        "steps": 5,
        "time": {"step": 1},
        "return_periods": [100],
        "weights": weights,
        "runs": {"count": 4},
    }
    cluster = make_cluster({"cells": 1} | ONE_RANK | study | {"fields": fields})
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.01] * 4}))
    cluster.up()
    for run, arrival in enumerate([1.0, 2.0, 3.0, 4.0]):
        with quorra.attach([0], dir=cluster.dir, run=run) as writer:
            for step in range(5):
                writer.send("depth", step, [float(step >= arrival)])
            writer.send("arrival_time", 0, [arrival])

    with quorra.open(cluster.dir) as maps:
        assert maps[f"{name}_level"].values.item() == 1
    cluster.revise({"fields": fields | {name: fields[name] | {"low_is_worse": False}}})
    cluster.quorra("reweight", cluster.study_file)
    with quorra.open(cluster.dir) as maps:
        assert maps[f"{name}_level"].values.item() == 4
