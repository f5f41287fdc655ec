"""The page opens on the useful map, and its figures can be read on any screen."""

import numpy as np

import quorra
from support.browser import Browser, number
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, csv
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
