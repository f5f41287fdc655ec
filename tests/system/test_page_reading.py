"""The page opens on the useful map, and its figures can be read on any screen."""

import numpy as np
import pytest

import quorra
from support.browser import Browser, number
from support.cluster import MakeCluster, wait_until
from support.flat_meshes import triangles_round_an_island
from support.given_values import ONE_RANK, csv, send_runs
from support.viewer import page_link

RUNS, CELLS, PRESSURE = 20, 12, 101339.75
STUDY = {
    "name": "Upper_Thames_at_Abingdon_climate_change_2080_central_estimate_v12",
    "cells": CELLS,
    "steps": 2,
    "mesh": {"shape": [4, 3]},
    "time": {"times": [0.5, 48], "units": "hours since 2020-03-31 18:00"},
    "return_periods": [100],
    "scenarios": {"old": {"levee": 0}, "new": {"levee": 1}},
    "weights": {"table": "rates.csv", "columns": ["today", "wetter"]},
    "fields": {
        "depth": {"weighted": False},
        "pressure": {"weighted": False, "units": "Pa", "absolute_error": 0.1, "gauges": [5]},
        "extent": {"total": "peak > 0.1"},
        "peak": {"derive": "peak", "from": "depth", "keep_values": True, "compare_with": "old"},
    },
    "runs": {"count": RUNS},
    **ONE_RANK,
}
FITS = """const { scrollWidth, clientWidth } = document.documentElement;
    const cell = document.getElementById("cell-body");
    return scrollWidth <= clientWidth && cell.scrollWidth <= cell.clientWidth"""
MAP_BOX = "return document.getElementById('map').getBoundingClientRect().toJSON()"
OFFERED = "return [...document.getElementById('quantity').options].map(({ value }) => value)"


def test_a_new_viewer_can_read_every_figure(make_cluster: MakeCluster, page: Browser) -> None:
    cluster = make_cluster(STUDY)
    (cluster.home / "rates.csv").write_text(csv({"today": [0.02] * 10, "wetter": [0.03] * 10}))
    cluster.up()
    for run in range(RUNS):
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=run) as attempt:
            for step in range(2):
                attempt.send("depth", step, np.full(CELLS, 1 + run / 10))
                attempt.send("pressure", step, np.full(CELLS, PRESSURE + run / 10))
    link, epoch = page_link(cluster), cluster.status()["epoch"]

    page.open(link)
    assert page.caption.startswith("peak, 1-in-100-year level")
    box = page.script(MAP_BOX)
    page.click(0.1, 0.1)
    assert page.rows("cell-body") and page.script(MAP_BOX) == box, "the map stays where it is"
    for scenario, weights in (("old", "today"), ("new", "wetter")):
        page.select("scenario", scenario)
        page.select("weights", weights)
        page.saved("#cell-save", f"{STUDY['name']}-{scenario}-{weights}-epoch{epoch}-peak-0.csv")
    page.open(link + "#quantity=paired&scenario=old")
    assert "this is the baseline" in page.caption

    page.open(link + "#field=depth&quantity=rankError")
    page.select("field", "pressure")
    assert "rankError" not in page.script(OFFERED) and "95th percentile" in page.caption
    reading = page.point_at(0.5, 0.5)
    assert reading and abs(reading.value - (PRESSURE + 1.8)) <= 0.15
    page.enter("cell", 5)
    estimates = {name: number(estimate) for name, _, estimate, _ in page.rows("cell-body")}
    assert abs(estimates["p50"] - (PRESSURE + 0.8)) <= 0.11
    try:
        for width, height in ((1280, 800), (390, 800)):
            page.resize(width, height)
            assert page.script(FITS), width
    finally:
        page.resize()

    page.open(link + "#field=depth&quantity=exceedance&threshold=1.95")
    (left, right), (top, bottom) = page.plot()
    finger = [{"x": (left + right) // 2, "y": (top + bottom) // 2}]
    for kind, points in (("touchStart", finger), ("touchEnd", [])):
        touch = {"type": kind, "touchPoints": points}
        page.driver.execute_cdp_cmd("Input.dispatchTouchEvent", touch)
    page.wait_for_text("cell-body", "p50")
    assert not page.script("return document.getElementById('readout').hidden")
    assert page.text("readout").startswith("50 %")
    assert page.errors() == []


def colour_bar(page: Browser) -> list[float]:
    ends = "return ['low', 'high'].map((id) => document.getElementById(id).placeholder)"
    return [number(end) for end in page.script(ends)]


def test_a_link_to_a_large_map_has_its_senders_colours(
    make_cluster: MakeCluster, page: Browser
) -> None:
    """The flood is too small for the sample of cells that first sets the colour bar."""
    study = {"cells": 160_000, "steps": 3, "mesh": {"shape": [400, 400]}}
    cluster = make_cluster(study | ONE_RANK | {"fields": {"depth": {"absolute_error": 0.01}}}).up()
    depths = np.zeros((1, 3, 400, 400))
    depths[:, :, 1:3, 1:300] = np.array([9, 2, 1])[:, None, None]
    send_runs(cluster, depths.reshape(1, 3, -1))
    page.open(page_link(cluster))
    assert colour_bar(page) == pytest.approx([0, 2], abs=0.2)
    for step in 0, 2:
        page.enter("step", step)
        assert (sent := colour_bar(page)) == pytest.approx([0, 9], abs=0.5)
    wait_until(lambda: "step=2" in page.driver.current_url, "the address to have the step")
    page.open(address := page.driver.current_url)
    assert colour_bar(page) == sent
    page.open(address.replace("quantity=percentile", "quantity=exceedance"))
    assert colour_bar(page) == [0, 100]


def test_a_gauges_return_levels_can_be_read_to_the_stated_error(
    make_cluster: MakeCluster, page: Browser
) -> None:
    mesh = triangles_round_an_island()
    peak = {"derive": "peak", "from": "depth", "keep_values": True, "absolute_error": 0.01}
    study = {
        "cells": len(mesh.cells),
        "steps": 2,
        "mesh": {"file": "mesh.vtu"},
        "gauges": {"dam": mesh.points[mesh.cells[0]].mean(axis=0).tolist()},
        "return_periods": [10, 100, 50_000],
        "weights": {"table": "rates.csv", "columns": ["rate"]},
        "fields": {"depth": {"weighted": False}, "peak": peak},
        "runs": {"count": 3},
    }
    cluster = make_cluster(study | ONE_RANK)
    mesh.for_meshio().write(cluster.home / "mesh.vtu")
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.1, 0.01, 0.001]}))
    levels = np.array([1250.64, 1251.66, 1252.46])
    send_runs(cluster.up(), levels[:, None, None] * np.ones((2, len(mesh.cells))))

    page.open(page_link(cluster))
    shown = [number(row[1]) for row in page.rows("cell-body")[:3]]
    assert shown == pytest.approx(levels, abs=0.016)
    assert page.text("cell-place") == "dam"
    assert page.script(
        """const chart = document.getElementById("hazard-curve");
        const right = (one) => one.getBoundingClientRect().right;
        return [...chart.querySelectorAll("text")].every((one) => right(one) <= right(chart))"""
    )

    page.select("field", "depth")
    page.press("#play")
    page.select("field", "peak")
    page.wait_for_text("play", "Play")

    try:
        page.resize(390, 800)
        page.open(f"{page_link(cluster)}#quantity=rate&threshold=1251")
        for x in 0.2, 0.99:
            assert page.point_at(x, 0.5) and page.script(FITS)
            box = page.script(MAP_BOX.replace("'map'", "'readout'"))
            assert 0 <= box["left"] and box["right"] <= 390
    finally:
        page.resize()
