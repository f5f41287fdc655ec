"""docs/guide/page.md: the number that marks dry ground is never shown as a level."""

import re
from typing import Any

import numpy as np
import pytest

import quorra
from support.browser import Browser, Reading, number
from support.cluster import Cluster, MakeCluster
from support.given_values import ONE_RANK, csv, send_runs, uniform_parameters
from support.viewer import Viewer, page_link

SAND, BROWN, MAGENTA, GREEN = [226, 219, 205], [158, 142, 108], [214, 40, 200], [0, 150, 90]
DRAWS = 40
# The cells of a row. The last two are wet in only the new scenario, and in only the old one.
WET, DRY, SHORE, ZERO, FLOODED, PROTECTED = range(6)

MARKS: dict[str, dict[str, Any]] = {
    "low": {"missing": -999.9},
    "high, ranked low": {"missing": 9999, "low_is_worse": False},
    "float64": {"missing": 1e20, "precision": "float64", "low_is_worse": False},
    "high": {"missing": 9999, "low_is_worse": True},
}


def levels(run: int, step: int) -> np.ndarray:
    """The shore is dry in the first 24 draws, and the first cell at the middle step."""
    draw, is_new = divmod(run, 2)
    wet = [step != 1, False, draw >= 24, True, is_new, not is_new]
    values = np.where(wet, 100 + draw / 16 + is_new / 4, np.nan)
    values[ZERO] = 0
    return np.tile(values, 2)


def begin(make_cluster: MakeCluster, mark: dict[str, Any]) -> Cluster:
    kept: dict[str, Any] = {"keep_values": True, "compare_with": "old", "sampling_error": True}
    study = {
        "cells": 12,
        "steps": 3,
        "mesh": {"shape": [6, 2]},
        "percentiles": [5, 50, 95],
        "return_periods": [10],
        "parameters": uniform_parameters(1),
        "scenarios": {"old": {"levee": 0}, "new": {"levee": 1}},
        "weights": {"table": "rates.csv", "columns": ["rate"]},
        "fields": {
            "eta": {"units": "m", "low_is_worse": False, **kept, **mark},
            "streamed": {"units": "m", "sensitivity": ["x00"], "weighted": False, **mark},
        },
        "runs": {"count": 2 * DRAWS},
    }
    cluster = make_cluster(study | ONE_RANK)
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.02] * DRAWS}))
    cluster.up()
    for run in range(2 * DRAWS):
        with quorra.attach(np.arange(12), dir=cluster.dir, run=run) as writer:
            for step in range(3):
                for field in "eta", "streamed":
                    writer.send(field, step, levels(run, step))
    return cluster


def at(page: Browser, cell: int) -> Reading:
    reading = page.point_at((cell + 0.5) / 6, 0.1)
    assert reading and reading.cell == cell
    return reading


def seen(page: Browser, cell: int) -> tuple[str, list[int]]:
    reading = at(page, cell)
    return reading.text.split("\n")[0], reading.colour


def colour_bar(page: Browser) -> list[float]:
    ends = "return ['low', 'high'].map((id) => document.getElementById(id).placeholder)"
    return [number(end) for end in page.script(ends)]


@pytest.mark.parametrize("mark", MARKS)
def test_dry_ground_is_never_a_level(make_cluster: MakeCluster, page: Browser, mark: str) -> None:
    cluster = begin(make_cluster, MARKS[mark])
    link = page_link(cluster) + "#scenario=new&step=0&statistic=p50"

    for view in "eta&quantity=percentile", "streamed", "eta", "eta&quantity=levelUpper":
        page.open(f"{link}&field={view}")
        assert seen(page, DRY) == ("dry", SAND) and "dry" in page.words_in_picture(), view
        assert seen(page, ZERO)[0] == "0 m" and at(page, ZERO).colour != SAND
        low, high = colour_bar(page)
        assert low == 0 and 100 < high <= 110 and 100 < at(page, WET).value < 103

    for view in "spread", "mean", "sd", "sensitivity", "mainInput", "unexplained":
        page.open(f"{link}&field=streamed&quantity={view}")
        assert (seen(page, DRY), seen(page, SHORE)) == (("dry", SAND), ("partly dry", BROWN)), view
        assert "partly dry" in page.words_in_picture() and np.abs(colour_bar(page)).max() <= 256

    for view in "streamed&quantity=error", "eta&quantity=samplingError":
        page.open(f"{link}&field={view}")
        assert seen(page, DRY) == ("dry", SAND) and colour_bar(page)[1] <= 1, view
    assert seen(page, SHORE) == ("partly dry", BROWN)

    page.open(f"{link}&field=eta&quantity=exceedance&threshold=50")
    assert at(page, DRY).colour == SAND
    assert at(page, SHORE).value == (100 if mark == "high" else 40)

    for cell in WET, DRY, SHORE:
        for field in "streamed", "eta":
            page.open(f"{link}&field={field}&cell={cell}")
            texts = page.script(
                """return [...document.querySelectorAll("#cell-body :is(td, text)")]
                    .map((one) => one.textContent).join(" ")"""
            )
            assert all(number(one) < 200 for one in re.findall(r"\d[\d.e]*", texts)), texts
            assert "dry" in page.text("cell-body") and "NaN" not in page.driver.page_source
    rows = page.rows("cell-body")
    assert ["p50", "dry", "dry"] in rows
    assert any(re.fullmatch(r"dry to 10\S+|10\S+ to dry", row[-1]) for row in rows)
    name = f"test-new-epoch{cluster.status()['epoch']}-eta-{SHORE}.csv"
    (page.downloads / name).unlink(missing_ok=True)
    lines = page.saved("#cell-save", name).decode().splitlines()
    assert sum(line.endswith(",dry,dry,dry") for line in lines) == 48


@pytest.mark.parametrize("mark", MARKS)
def test_convergence_is_of_levels_alone(make_cluster: MakeCluster, mark: str) -> None:
    values = 100 + np.random.default_rng(0).random((10, 20_000))
    values[::2, 10_000:] = np.nan
    study = {"cells": 20_000, "steps": 1, "fields": {"depth": MARKS[mark]}}
    send_runs(cluster := make_cluster(study | ONE_RANK).up(), values)
    convergence = Viewer(cluster).json("/v1/convergence/depth")
    assert convergence["series"] > 0 and 0.5 < convergence["spread"] < 1


@pytest.mark.parametrize("mark", MARKS)
def test_a_cell_that_only_one_design_wets_has_a_colour_and_a_key(
    make_cluster: MakeCluster, page: Browser, mark: str
) -> None:
    link = page_link(begin(make_cluster, MARKS[mark])) + "#field=eta&scenario=new&step=0"
    for view in "paired&statistic=p5", "paired&statistic=p95", "pairedLevel":
        page.open(f"{link}&quantity={view}")
        assert seen(page, FLOODED) == ("newly wet", MAGENTA), view
        assert seen(page, PROTECTED) == ("newly dry", GREEN)
        assert "dry in new, and wet in old" in at(page, PROTECTED).text
        assert seen(page, DRY) == ("dry", SAND)
        assert (at(page, WET).value, at(page, ZERO).value) == (0.25, 0)
        assert {"dry", "newly wet", "newly dry"} <= set(page.words_in_picture())


@pytest.mark.parametrize("mark", ["low", "high, ranked low", "high"])
def test_a_percentile_that_lands_on_a_change_of_unknown_size_has_its_direction(
    make_cluster: MakeCluster, page: Browser, mark: str
) -> None:
    """Each design wets each cell in half of the draws, in which the other leaves it dry."""
    study = {
        "cells": 12,
        "steps": 1,
        "mesh": {"shape": [6, 2]},
        "percentiles": [5, 50, 95],
        "scenarios": {"old": {"levee": 0}, "new": {"levee": 1}},
        "fields": {
            "eta": {"units": "m", "keep_values": True, "compare_with": "old", **MARKS[mark]}
        },
    }
    cluster = make_cluster(study | ONE_RANK).up()
    link = page_link(cluster) + "#scenario=new"
    for run, level in enumerate([np.nan, 5, 5, np.nan]):
        with quorra.attach(np.arange(12), dir=cluster.dir, run=run) as writer:
            writer.send("eta", 0, np.full(12, level, float))
        if run == 1:
            page.open(f"{link}&held={cluster.status()['epoch']}")  # which keeps the epoch
    fall, rise = ("newly wet", "newly dry") if mark == "high" else ("newly dry", "newly wet")
    since = f"change&reference=2&statistic={'p95' if mark == 'high' else 'p5'}"
    for view, right in {
        since: "newly dry",
        "paired&statistic=p5": fall,
        "paired&statistic=p50": fall,
        "paired&statistic=p95": rise,
    }.items():
        page.open(f"{link}&quantity={view}")
        assert seen(page, 0)[0] == right, view
