"""docs/guide/archive.md: a map is the same live, from an archive and in a saved page."""

import lzma
import re
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pytest

import quorra
from support.browser import Browser, Reading, number
from support.cluster import QUORRA, ROOT, Cluster, MakeCluster
from support.firefox import Firefox
from support.given_values import ONE_RANK, csv, send_runs, uniform_parameters
from support.viewer import page_link

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")  # the tests read `warning`

SAND, BROWN, MAGENTA, GREEN = [226, 219, 205], [158, 142, 108], [214, 40, 200], [0, 150, 90]
DRAWS, SENT, RATE = 24, 22, 0.02
WITHDRAWN = [2, 4, 7]  # two runs of the old scenario, and one of the new
# The cells of a row. The last four are wet in only one scenario: always, or in the larger floods.
WET, DRY, SHORE, FLOODED, PROTECTED, AT_RISK, SAFER = range(CELLS := 7)

# The name of a saved map, and the live page's choice of it.
MAPS = {
    "eta_new_p95_change": "field=eta&quantity=paired&statistic=p95",
    "eta_new_p5_change": "field=eta&quantity=paired&statistic=p5",
    "eta_new_rp10_change_level": "field=eta&quantity=pairedLevel&period=10",
    "eta_new_rp10_level": "field=eta&quantity=level&period=10",
    "eta_new_rp10_level_upper": "field=eta&quantity=levelUpper&period=10",
    "eta_new_100.749_rate": "field=eta&quantity=rate&threshold=100.749",
    "eta_new_100.749_exceedance": "field=eta&quantity=exceedance&threshold=100.749",
    "eta_new_max_run": "field=eta&quantity=maxRun",
    "streamed_new_p95": "field=streamed&quantity=percentile&statistic=p95",
    "streamed_new_p95_rank_error": "field=streamed&quantity=rankError&statistic=p95",
    "streamed_new_mean": "field=streamed&quantity=mean",
    "streamed_new_sd": "field=streamed&quantity=sd",
}
WARNINGS = {
    "eta": "Runs with a rate of up to 0.08 a year are missing",
    "streamed": "still include the withdrawn runs (2, 4, 7)",
}


def levels(run: int) -> np.ndarray:
    draw, is_new = divmod(run, 2)
    is_large = draw >= 12
    wet = [True, False, is_large, is_new, not is_new, is_new and is_large, not is_new and is_large]
    return np.tile(np.where(wet, 100 + draw / 16 + is_new / 4, np.nan), 2)


def begin(cluster: Cluster) -> None:
    (cluster.home / "rates.csv").write_text(csv({"rate": [RATE] * DRAWS}))
    cluster.up()
    for run in range(2 * SENT):
        with quorra.attach(np.arange(2 * CELLS), dir=cluster.dir, run=run) as writer:
            for field in "eta", "streamed":
                for step in range(2):
                    writer.send(field, step, levels(run) + step - 1)


LEVEL = {"units": "m", "missing": -9999}
KEPT = {"keep_values": True, "absolute_error": 0.01, "compare_with": "old", "low_is_worse": False}
STUDY: dict[str, Any] = ONE_RANK | {
    "cells": 2 * CELLS,
    "steps": 2,
    "mesh": {"shape": [CELLS, 2]},
    "percentiles": [5, 50, 95],
    "return_periods": [10, 100],
    "scenarios": {"old": {"levee": 0}, "new": {"levee": 1}},
    "weights": {"table": "rates.csv", "columns": ["rate"], "withdrawn": WITHDRAWN},
    "fields": {"streamed": LEVEL | {"moments": True, "weighted": False}, "eta": LEVEL | KEPT},
    "runs": {"count": 2 * DRAWS},
}
EXCEED = ["--exceed", "100.749"]


@pytest.fixture(scope="module")
def study(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Its last draws are missing. Its home has `all.nc`, and all its maps in `all.html`."""
    with Cluster(tmp_path_factory.mktemp("saved_pages"), STUDY) as cluster:
        begin(cluster)
        for name in "all.nc", "all.html":
            cluster.quorra("export", cluster.home / name, *EXCEED)
        cluster.quorra("export", cluster.home / "runs.nc", "--which-run")
        yield cluster


@contextmanager
def viewing(archive: Path) -> Iterator[str]:
    with subprocess.Popen([QUORRA, "view", archive], stdout=subprocess.PIPE, text=True) as view:
        try:
            assert view.stdout
            yield next(found[0] for line in view.stdout if (found := re.search(r"http\S+", line)))
        finally:
            view.terminate()


def saved(cluster: Cluster, *options: Any) -> str:
    cluster.quorra("export", cluster.home / "some.html", *options)
    return (cluster.home / "some.html").as_uri()


def at(page: Browser, cell: int) -> Reading:
    reading = page.point_at((cell + 0.5) / CELLS, 0.1)
    assert reading and reading.cell == cell
    return reading


def all_that_is_seen(page: Browser) -> dict[str, Any]:
    words = page.words_in_picture()
    return {
        "cells": [at(page, cell)[2:] for cell in range(CELLS)],
        "caption": page.caption[page.caption.index("step = ") :],
        "key": {"dry", "partly dry", "newly wet", "newly dry", "no limit"} & set(words),
        "warnings": {
            name
            for name, text in WARNINGS.items()
            if text in page.text("warning") and text in " ".join(words)
        },
    }


@pytest.mark.parametrize("name", MAPS)
def test_a_map_is_the_same_live_from_an_archive_and_saved(
    study: Cluster, page: Browser, name: str
) -> None:
    page.open(f"{page_link(study)}#scenario=new&{MAPS[name]}")
    live = all_that_is_seen(page)
    assert live["cells"][DRY][1] == SAND
    assert live["warnings"] == {MAPS[name].split("&")[0].removeprefix("field=")}
    page.open(saved(study, "--map", name, *EXCEED))
    assert all_that_is_seen(page) == live
    assert page.script("return document.getElementById('chosen').length") == 1
    is_of_runs = name.endswith("_run")
    with viewing(study.home / ("runs.nc" if is_of_runs else "all.nc")) as link:
        page.open(f"{link}#{name}")
        # A file's warning is about all its fields.
        fields = {"eta"} if is_of_runs else set(WARNINGS)
        assert all_that_is_seen(page) == live | {"warnings": fields}


def test_firefox_shows_a_saved_page_as_chromium_does(
    study: Cluster, page: Browser, tmp_path: Path
) -> None:
    with Firefox(tmp_path) as firefox:
        for name in "eta_new_rp10_change_level", "eta_new_100.749_rate", "streamed_new_mean":
            for browser in page, firefox:
                browser.open(f"{(study.home / 'all.html').as_uri()}#{name}")
            assert all_that_is_seen(firefox) == all_that_is_seen(page)


@pytest.mark.parametrize("ending", ["p95_change", "rp10_change_level", "rp10_change_level_upper"])
def test_newly_wet_ground_has_its_colour(study: Cluster, page: Browser, ending: str) -> None:
    page.open(saved(study, "--map", f"eta_new_{ending}"))
    colours = {cell: at(page, cell).colour for cell in (DRY, FLOODED, PROTECTED, AT_RISK)}
    if ending.endswith("upper"):  # the missing draws alone have a rate of 0.1
        assert {at(page, cell).text.split("\n")[0] for cell in colours} == {"no limit"}
    else:
        assert colours == {DRY: SAND, FLOODED: MAGENTA, PROTECTED: GREEN, AT_RISK: MAGENTA}
        assert "wet in new, and dry in old" in at(page, AT_RISK).text


def test_a_change_has_the_runs_and_the_missing_rate_of_its_pairs(
    study: Cluster, page: Browser
) -> None:
    for name, runs in ("eta_new_rp10_level", SENT - 1), ("eta_new_rp10_change_level", SENT - 3):
        page.open(f"{(study.home / 'all.html').as_uri()}#{name}")
        caveats = f"a rate of {(DRAWS - runs) * RATE:g} a year is missing, 1 run withdrawn"
        for text in page.caption, " ".join(page.words_in_picture()):
            assert f" {runs} runs of" in text and caveats in text


def test_a_rate_has_bounds(study: Cluster, page: Browser) -> None:
    """The threshold is within the stated error of a level of 100.75."""
    counted = [run for run in range(1, 2 * SENT, 2) if run not in WITHDRAWN]
    exact = RATE * np.sum([levels(run)[:CELLS] > 100.749 for run in counted], axis=0)
    maps = quorra.open(study.home / "all.nc").sel(scenario="new", step=1).isel(cell=slice(CELLS))
    lower, upper = (maps[f"eta_rate_{end}"].values.ravel() for end in ("lower", "upper"))
    assert (lower <= exact + 1e-6).all() and (
        exact + maps.missing_rate.item() <= upper + 1e-6
    ).all()
    assert upper[WET] - lower[WET] == pytest.approx(maps.missing_rate.item() + RATE)

    page.open(f"{page_link(study)}#scenario=new&{MAPS['eta_new_100.749_rate']}")
    ends = re.findall(r"guaranteed (\S+) to (\S+) a year", at(page, WET).text)[0]
    assert [number(end) for end in ends] == pytest.approx([lower[WET], upper[WET]], abs=2e-3)
    assert re.search(r"estimates, each within 0\.02\d? a year", page.caption)
    page.open(saved(study, "--map", "eta_new_*_rate_upper", *EXCEED))
    assert at(page, DRY).colour != SAND and at(page, DRY).value == pytest.approx(0.06, abs=1e-5)


def test_every_saved_map_can_be_shown(study: Cluster, page: Browser) -> None:
    page.open(saved(study, "--map", "*_new_*", "--percentile", "95", "--sampling-error", *EXCEED))
    assert page.caption.startswith("eta_new_rp100_level:")
    names = page.script("return [...document.getElementById('chosen')].map((one) => one.value)")
    assert len(names) > 40
    for name in names:
        page.script("location.hash = arguments[0]", name)
        page.wait_for_caption(f"{name}:")
        assert not re.search("NaN|undefined|9999", at(page, DRY).text + page.caption), name


def test_an_archive_of_an_earlier_release_shows_where_a_change_is_of_unknown_size(
    page: Browser, tmp_path: Path
) -> None:
    """It is this study's, but does not say which way each such change goes."""
    archive = tmp_path / "maps.nc"
    archive.write_bytes(lzma.decompress((ROOT / "tests/data/maps_of_0.6.0.nc.xz").read_bytes()))
    command: Any = [QUORRA, "export", "--from", archive, tmp_path / "a.html", "--map", "eta_new_*"]
    subprocess.run(command, check=True)
    with viewing(archive) as served:
        for link in served, (tmp_path / "a.html").as_uri():
            for name in "eta_new_p95_change", "eta_new_rp10_change_level":
                page.open(f"{link}#{name}")
                colours = [at(page, cell).colour for cell in (DRY, FLOODED, PROTECTED, AT_RISK)]
                assert colours == [SAND, MAGENTA, GREEN, BROWN]
                assert "wet in only one of the two scenarios" in at(page, AT_RISK).text
            page.open(f"{link}#eta_new_100.755_rate")
            assert "its bounds were not saved" in at(page, WET).text


def test_a_page_of_one_step_names_it(study: Cluster, page: Browser) -> None:
    for step in 0, 1:
        page.open(saved(study, "--map", "eta_new_p95", "--step", step))
        assert f"step = {step} " in page.caption


def test_an_expression_of_the_peak_depth_is_not_called_dry(
    make_cluster: MakeCluster, page: Browser
) -> None:
    fields = {"depth": {}, "peak": {"derive": "peak", "from": "depth", "keep_values": True}}
    grid = {key: STUDY[key] for key in ("cells", "steps", "mesh")}
    cluster = make_cluster(grid | ONE_RANK | {"fields": fields}).up()
    send_runs(cluster, np.ones((2, 2, 2 * CELLS)))
    page.open(saved(cluster, "--expression", "room = max(0.5 - peak, 0)", "--map", "room_p50"))
    assert at(page, 0).text.startswith("0 (zero)")


def test_a_study_with_no_mesh_has_its_sensitivity_and_its_answers_saved(
    make_cluster: MakeCluster, page: Browser
) -> None:
    depth = {"keep_values": True, "sensitivity": ["x00", "x01"]}
    study = {"cells": CELLS, "steps": 2, "parameters": uniform_parameters(2), "runs": {"count": 40}}
    cluster = make_cluster(study | ONE_RANK | {"fields": {"depth": depth}}).up()
    send_runs(cluster, np.arange(1, 41)[:, None, None] * np.ones((2, CELLS)))
    for name, choice in {
        "depth_x00_sensitivity": "sensitivity&input=x00",
        "depth_main_input": "mainInput",
        "depth_unexplained": "unexplained",
    }.items():
        page.open(f"{page_link(cluster)}#quantity={choice}")
        live = at(page, 0)[2:]
        page.open(saved(cluster, "--map", name))
        assert at(page, 0)[2:] == live
    page.open(saved(cluster, "--where", "x00 < 0.7", "--total", "volume = depth"))
    runs = int((quorra.open(cluster.dir).parameter_x00 < 0.7).sum())
    assert f" {runs} runs" in page.caption and "where x00 < 0.7" in page.caption


def test_an_answer_has_the_caveats_of_its_field(study: Cluster, page: Browser) -> None:
    link = saved(study, "--expression", "above = eta + 1", "--map", "above_new_rp10_level")
    page.open(link)
    assert f" {SENT - 1} runs" in page.caption
    assert "0.06 a year is missing, 1 run withdrawn and left out" in page.caption


def test_a_field_keeps_a_name_that_a_bound_would_have(make_cluster: MakeCluster) -> None:
    other = {
        "eta": LEVEL | KEPT | {"thresholds": [101]},
        "eta_rate_upper": {"derive": "peak", "from": "eta", "weighted": False},
    }
    begin(cluster := make_cluster(STUDY | {"fields": STUDY["fields"] | other}))
    cluster.quorra("export", cluster.home / "all.nc")
    live, file = quorra.open(cluster.dir), quorra.open(cluster.home / "all.nc")
    assert "percentile" in live.eta_rate_upper.dims
    for name in "rate_upper", "rate_lower", "change_above_zero", "change_rate_at_zero":
        assert live[f"eta_{name}"].equals(file[f"eta_{name}"])
        for label in "long_name", "units":
            assert live[f"eta_{name}"].attrs[label] == file[f"eta_{name}"].attrs[label]
