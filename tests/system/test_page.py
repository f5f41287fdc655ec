"""The live page, in headless Chromium, against running studies."""

import contextlib
import itertools
import json
import re
import time
from typing import Any
from urllib.request import urlopen

import numpy as np
import pytest

import quorra
from support import mixed_mesh, sensitivity
from support.browser import Browser, Reading, number
from support.cluster import Cluster, MakeCluster, Node, wait_until
from support.preload import preload
from support.reference import reference_maps
from support.studies import ENSEMBLE, play
from support.synthetic import Ensemble
from support.viewer import Viewer, page_link


GRID = {"mesh": {"shape": [50, 20]}}
DRY_COLOUR = [226, 219, 205]
DIGITS = 1e-4  # the page shows five


def spillway(make_cluster: MakeCluster, rows: int, steps: int) -> tuple[Cluster, Ensemble]:
    ensemble = Ensemble("spillway", 2 * rows * rows, steps)
    mesh = {"shape": [2 * rows, rows], "origin": [100, 0], "spacing": [2, 2]}
    changes = {"cells": ensemble.cells, "steps": steps, "mesh": mesh, "time": {"step": 0.5}}
    return make_cluster(changes).up(), ensemble


def link_at(coordinator: Node, cluster: Cluster) -> str:
    return re.sub(r"^http://[^/]+", coordinator["url"], page_link(cluster))


def reading_at(page: Browser, x: float, y: float) -> Reading:
    reading = page.point_at(x, y)
    assert reading, f"no cell is drawn at {x}, {y}"
    return reading


def check_map(page: Browser, expected: Any, columns: int, rows: int) -> list[Reading]:
    """Points at the middles of some cells. `expected` is [row][column]."""
    readings = []
    for column, row in zip(range(0, columns, columns // 10), itertools.cycle((rows // 2, 1, -2))):
        readings.append(reading_at(page, (column + 0.5) / columns, (row % rows + 0.5) / rows))
        assert readings[-1].value == pytest.approx(expected[row][column], rel=DIGITS)
    return readings


def test_every_view_shows_the_values_that_the_api_gives(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster, ensemble = spillway(make_cluster, rows=20, steps=6)
    page.open(page_link(cluster))
    assert "0 runs" in page.caption
    play(cluster, range(16), ensemble)
    page.wait_for_caption("16 runs of test, epoch 16")
    api = Viewer(cluster)

    def layers(**parameters: Any) -> Any:
        return api.maps(steps=2, **parameters)[1].reshape(-1, 20, 40)

    page.enter("step", 2)
    page.press("#statistic [value=p50]")
    assert "depth, median. t = 1 s" in page.caption
    median, lower, upper, bound = layers(statistics="p50", planes="estimate,lower,upper,rank_error")
    readings = sorted(check_map(page, median, 40, 20))
    dry, wet = ([one for one in readings if (one.value > 0) == side] for side in (False, True))
    assert dry and all(one.colour == DRY_COLOUR and "(dry)" in one.text for one in dry)
    lightness = [sum(one.colour) for one in wet]
    assert lightness == sorted(lightness, reverse=True) and len(set(lightness)) > 2

    p5, p95 = layers(statistics="p5,p95")
    page.enter("threshold", 1.5)
    for quantity, expected in {
        "spread": p95 - p5,
        "error": np.maximum(upper - median, median - lower),
        "rankError": 100 * bound,
        "exceedance": 100 * layers(statistics="exceed:1.5")[0],
        "change": median - layers(statistics="p50", epoch=8)[0],
    }.items():
        page.select("quantity", quantity)
        check_map(page, expected, 40, 20)
    assert "since epoch 8 (8 runs)" in page.caption
    page.select("reference", 4)
    check_map(page, median - layers(statistics="p50", epoch=4)[0], 40, 20)

    page.click(22.5 / 40, 10.5 / 20)
    assert page.text("cell-place") == "x = 145 m, y = 21 m"
    shown = [
        [number(word) for word in f"{a} to {b}".split(" to ")] for _, a, b in page.rows("cell-body")
    ]
    series = api.maps(cells=422, planes="estimate,lower,upper")[1][::-1, :, 2, 0]
    np.testing.assert_allclose(shown, series, rtol=DIGITS)

    page.wait_for_text("convergence-body", "With 16 runs")
    said = re.search(r"±(\S+) m", page.text("convergence-body"))
    uncertainty = api.json("/v1/convergence/depth")["uncertainty"][2][-1]
    assert said and number(said[1]) == pytest.approx(uncertainty, rel=0.05)

    page.press("#play")
    page.wait_for_caption("t = 0 s")


def test_zooming_into_a_large_grid_fetches_every_cell_in_view_and_no_more(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster, ensemble = spillway(make_cluster, rows=700, steps=1)
    play(cluster, [0], ensemble)
    expected = Viewer(cluster).maps(statistics="p95")[1].ravel()
    page.open(page_link(cluster))
    assert "1 cell in 4 drawn" in page.caption

    def cell_at(x: float, y: float) -> Any:
        reading = reading_at(page, x, y)
        assert reading.value == pytest.approx(expected[reading.cell], rel=DIGITS)
        return np.array(divmod(reading.cell, 1400))

    assert cell_at(0.25, 0.5) == pytest.approx([350, 350], abs=5)
    page.mouse("mouseWheel", 0.25, 0.5, deltaX=0, deltaY=-900)  # eight times
    wait_until(lambda: "drawn" not in page.caption, "every cell to be drawn")
    assert cell_at(0.25, 0.5) == pytest.approx([350, 350], abs=5)
    grabbed = cell_at(0.75, 0.75)
    assert grabbed == pytest.approx([350 + 175 / 8, 350 + 700 / 8], abs=5)
    page.drag((0.75, 0.75), (0.25, 0.25))
    assert cell_at(0.25, 0.25) == pytest.approx(grabbed, abs=1)
    sizes = page.script("return performance.getEntriesByType('resource').map(e => e.transferSize)")
    assert max(sizes) < expected.nbytes / 3


# Makes a cell's series come late, so that commits fall between it and its map.
RECORD_WHAT_IS_SHOWN = """
    const fetchNow = window.fetch;
    window.fetch = async (url, options) => {
      if (url.includes("cells=123&")) await new Promise((go) => (window.release = go));
      return fetchNow(url, options);
    };
    window.shown = [];
    const text = (selector) => document.querySelector(selector).textContent;
    new MutationObserver(() => shown.push([
      document.getElementById("map").ariaLabel, text("#manifest-runs"), text("#readout"),
      text("#cell-body tbody tr:nth-child(2) td:nth-child(2)"),
    ])).observe(document.body, { subtree: true, childList: true, attributes: true });
"""


def test_map_cell_and_manifest_are_always_of_one_epoch(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(GRID).up()
    play(cluster, [0])
    page.open(page_link(cluster) + "#cell=123&step=1")
    assert reading_at(page, 23.5 / 50, 2.5 / 20).cell == 123
    page.script(RECORD_WHAT_IS_SHOWN)
    release = "const go = window.release; window.release = null; go?.(); return !!go"
    for run in range(1, 9, 2):
        play(cluster, [run])
        wait_until(lambda: page.script("return !!window.release"), "the page to ask again")
        play(cluster, [run + 1])
        assert page.script(release)
        wait_until(lambda: not page.script(release) and f"{run + 2} runs" in page.caption, "it")

    seen = set()
    for caption, manifest, readout, estimate in page.script("return shown"):
        runs = int(re.findall(r"(\d+) runs? of", caption)[0])
        values = ENSEMBLE.values(range(runs), [123], [1])
        p95 = reference_maps(values, [123], [1], planned_runs=20)[0][3, 0]
        assert manifest == (f"0–{runs - 1}" if runs > 1 else "0")
        assert number(readout.split()[0]) == number(estimate) == pytest.approx(p95, rel=DIGITS)
        seen.add(runs)
    assert seen >= {3, 5, 7, 9}


def test_held_epoch_stays_while_the_study_goes_on_and_can_be_saved(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(GRID).up()
    play(cluster, [7, 2, 3])
    page.open(page_link(cluster))
    page.press("#hold")
    play(cluster, [4, 5])
    page.wait_for_text("tally", "5 of 20 runs")
    page.enter("step", 0)
    page.wait_for_text("connection", "Held at epoch 3")
    held = Viewer(cluster).maps(statistics="p95", steps=0, epoch=3)[1].reshape(20, 50)
    check_map(page, held, 50, 20)
    assert page.text("manifest-runs") == "2–3, 7"

    picture = page.saved("#save", "test-depth-p95-step0-epoch3.png")
    assert picture.startswith(b"\x89PNG")
    manifest = page.saved("#manifest-save", "test-epoch3-manifest.json")
    assert json.loads(manifest)["manifest"] == [7, 2, 3]
    page.press("#hold")
    assert page.text("manifest-runs") == "2–5, 7"


def test_change_since_an_epoch_that_is_gone_falls_back_and_says_so(
    make_cluster: MakeCluster, page: Browser
) -> None:
    eager = {"checkpoint_log_ratio": 0.01}
    cluster = make_cluster({**GRID, "runs": {"count": 100}, "server": eager}).up()
    play(cluster, range(60))
    api = Viewer(cluster)
    assert api.request("/v1/maps/depth?epoch=6")[0] == 410
    page.open(page_link(cluster) + "#quantity=change&step=0")
    if "since epoch 30" in page.caption:  # the default, at half the runs, may still be kept
        page.select("reference", 6)
    page.wait_for_text("warning", "no longer keep that epoch")
    since = int(re.findall(r"since epoch (\d+)", page.caption)[0])
    now, then = (api.maps(statistics="p95", steps=0, epoch=one)[1] for one in (60, since))
    check_map(page, (now - then).reshape(20, 50), 50, 20)


def test_change_does_not_say_never_where_the_water_now_arrives(
    make_cluster: MakeCluster, page: Browser
) -> None:
    fields = {"depth": {}, "arrival": {"derive": "arrival_time", "from": "depth", "above": 2}}
    cluster = make_cluster(GRID | {"time": {"step": 5}, "fields": fields}).up()
    for run_id, reach in enumerate([0, 0, 0, 25, 25, 25, 25]):
        with quorra.attach(np.arange(1000), dir=cluster.dir, run=run_id) as run:
            for step in range(4):
                run.send("depth", step, step * (np.arange(1000) % 50 < reach))
    page.open(page_link(cluster) + "#field=arrival&quantity=change&statistic=p50")
    arrives, dry = (reading_at(page, x, 0.5) for x in (0.25, 0.75))
    assert arrives.text.startswith("comes now") and dry.text.startswith("never\n")
    assert arrives.colour != dry.colour


def test_lost_attempts_are_listed_with_their_reasons(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster({"runs": {"max_attempts": 2}}).up()
    api = Viewer(cluster)
    for run, attempt, reason in [
        (3, 1, "exit code 139"),
        (3, 2, "<b>diverged</b>"),
        (5, 1, "hung"),
    ]:
        api.json("/v1/claims", {"claims": [{"run": run, "attempt": attempt, "owner": "test"}]})
        api.json("/v1/fences", {"fences": [{"run": run, "attempt": attempt, "reason": reason}]})
    play(cluster, [5])
    page.open(page_link(cluster))
    page.wait_for_text("run-list", "diverged")
    assert page.rows("run-list") == [["3", "failed", "#1 exit code 139#2 <b>diverged</b>"]]
    assert page.text("run-states") == "18 waiting0 running2 resubmitted1 failed"
    page.press("#run-states [value=resubmitted]")
    page.wait_for_text("run-list", "hung")
    assert page.rows("run-list")[1] == ["5", "committed", "#1 hung"]


def test_page_outlives_its_coordinator_and_says_when_it_is_stale_or_disconnected(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(GRID).up()
    play(cluster, [0])
    leader = cluster.leader()
    page.open(link_at(leader, cluster))
    page.wait_for_text("connection", "Live")

    with cluster.held_down(leader["name"]):
        play(cluster, [1, 2])
        page.wait_for_caption("3 runs")
        page.wait_for_text("connection", "Live")
        page.enter("step", 3)
        expected = Viewer(cluster).maps(statistics="p95", steps=3)[1].reshape(20, 50)
        check_map(page, expected, 50, 20)

    with contextlib.ExitStack() as faults:
        for rank in cluster.nodes("rank"):
            faults.enter_context(cluster.held_down(rank["name"]))
        page.driver.find_element("css selector", "#statistic [value=p5]").click()
        page.wait_for_text("connection", "Stale")
        wait_until(lambda: page.text("server-list").count("down") == 2, "both ranks to be down")
        assert "95th percentile" in page.caption  # the old map keeps its own title
    page.wait_for_caption("depth, 5th percentile")
    page.wait_for_text("connection", "Live")

    cluster.down()
    page.wait_for_text("connection", "Disconnected")
    assert "This is epoch 3, with 3 runs" in page.text("warning")


def test_page_and_status_name_the_late_shards_and_their_cause(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(GRID).up()
    play(cluster, [0])
    page.open(link_at(cluster.leader(), cluster))
    page.wait_for_text("connection", "Live")
    assert page.text("late-shards") == ""
    rank = cluster.node("rank-0")
    last = rank["primaries"] + rank["backups"] - 1

    with cluster.held_down("rank-1"):  # of two, so its shards have nowhere to go
        (late,) = cluster.wait_for(lambda now: now["late_shards"], "late shards")["late_shards"]
        assert (late["rank"], late["shards"]) == ("rank-1", list(range(last + 1)))
        sentence = rf"shards 0-{last}, for \d+ s, because of rank-1"
        assert re.search(sentence, cluster.quorra("status").stdout)
        wait_until(lambda: re.search(sentence, page.text("late-shards")), "the page to say so")
    wait_until(lambda: page.text("late-shards") == "", "the shards to catch up")


def test_page_leaves_a_coordinator_that_hangs(make_cluster: MakeCluster, page: Browser) -> None:
    cluster = make_cluster(GRID).up()
    leader = cluster.leader()
    page.open(link_at(leader, cluster))
    page.script(
        """const badge = document.getElementById("connection");
        const record = () => said.push(badge.textContent);
        window.said = [];
        new MutationObserver(record).observe(badge, { childList: true });"""
    )
    with cluster.paused(leader["name"]):
        play(cluster, [0, 1])
        page.wait_for_caption("2 runs")
        page.wait_for_text("connection", "Live")
    assert "Stale" in page.script("return said")


# Only the HTTP server calls accept(). It fails while $SHUT has a file named after the process.
SHUTS_HTTP = """
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int accept(int door, void* address, void* size) {
  char file[4096];
  snprintf(file, sizeof file, "%s/%d", getenv("SHUT"), getpid());
  const int caller = syscall(SYS_accept4, door, address, size, 0);
  return caller < 0 || access(file, F_OK) ? caller : (close(caller), errno = EAGAIN, -1);
}
"""


def test_a_viewer_has_the_leader_replaced_only_if_its_standby_cannot_reach_it_either(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(GRID)
    cluster.environment |= preload(SHUTS_HTTP, cluster.home / "shut.so")
    cluster.environment["SHUT"] = str(cluster.home)
    play(cluster.up(), [0])
    cluster.wait_until_healthy()
    leader, standby = sorted(cluster.nodes("coordinator"), key=lambda node: node["state"])
    link = link_at(standby, cluster)
    for _ in range(9):
        with urlopen(f"{link}v1/leader?missed={leader['url']}") as answer:
            assert not json.load(answer)["leading"]
        time.sleep(1)

    (cluster.home / str(leader["pid"])).touch()
    page.driver.get(link)
    page.wait_for_caption("1 run")
    assert cluster.leader()["name"] == standby["name"]


def test_grid_of_three_axes_is_sliced_across_any_of_them(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster({"mesh": {"shape": [20, 10, 5], "spacing": [1, 1, 2]}}).up()
    play(cluster, [0, 1])
    block = Viewer(cluster).maps(statistics="p95", steps=2)[1].reshape(5, 10, 20)
    page.open(page_link(cluster))
    page.enter("depth", 0.72)
    for axis, where, expected in [
        (2, "z = 7 m", block[3]),
        (1, "y = 7.5 m", block[:, 7]),
        (0, "x = 14.5 m", block[:, :, 14]),
    ]:
        page.select("axis", axis)
        assert where in page.caption
        check_map(page, expected, *expected.shape[::-1])


def test_slice_of_an_unstructured_mesh_shows_the_cell_that_holds_each_point(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cells = mixed_mesh.cells()
    cluster = make_cluster({"cells": len(cells), "mesh": {"file": "mesh.vtu"}})
    mixed_mesh.write(cluster.home / "mesh.vtu", cells)
    play(cluster.up(), [0, 1], Ensemble("normal", len(cells), 4))
    expected = Viewer(cluster).maps(statistics="p95", steps=2)[1].ravel()
    page.open(page_link(cluster))
    random = np.random.default_rng(0)
    types = set()
    for axis, depth in [(2, 0.4), (1, 0.5), (0, 1)]:  # through cells, along faces, and at the end
        page.select("axis", axis)
        page.enter("depth", depth)
        for shares in random.uniform(0.02, 0.98, (15, 2)):
            reading = reading_at(page, *shares)
            point = np.insert(shares, axis, depth) * mixed_mesh.SIZE
            assert cells[reading.cell].holds(point, slack=0.04)
            assert reading.value == pytest.approx(expected[reading.cell], rel=DIGITS)
            types.add(cells[reading.cell].type)
    assert types == {cell.type for cell in cells}


def oblique_point(size: Any, turn: float, tilt: float, depth: float, shares: Any) -> Any:
    """Where in a box from the origin to `size` those shares of the plot are."""
    a, t = np.radians([turn, tilt])
    across = np.array([np.cos(a), np.sin(a), 0])
    up = np.array([-np.sin(a) * np.sin(t), np.cos(a) * np.sin(t), np.cos(t)])
    basis = np.array([across, up, np.cross(across, up)])
    reach = np.array(list(itertools.product(*((0, end) for end in size)))) @ basis.T
    return (reach.min(axis=0) + np.ptp(reach, axis=0) * [*shares, depth]) @ basis


@pytest.mark.parametrize("grid", [True, False])
def test_slice_in_any_plane_shows_the_cell_that_holds_each_point(
    make_cluster: MakeCluster, page: Browser, grid: bool
) -> None:
    size, cells = mixed_mesh.SIZE, mixed_mesh.cells()
    if grid:
        cube = np.array(mixed_mesh.CUBE)
        cells = [mixed_mesh.Cell(12, cube + corner[::-1]) for corner in np.ndindex(size[::-1])]
    mesh: Any = {"shape": size} if grid else {"file": "mesh.vtu"}
    cluster = make_cluster({"cells": len(cells), "mesh": mesh})
    mixed_mesh.write(cluster.home / "mesh.vtu", cells)
    play(cluster.up(), [0, 1], Ensemble("normal", len(cells), 4))
    expected = Viewer(cluster).maps(statistics="p95", steps=2)[1].ravel()
    page.open(page_link(cluster) + "#axis=3&turn=-25&tilt=20&depth=0.45&exaggeration=2")
    assert "turned -25°, tilted 20°" in page.caption and "vertical × 2" in page.caption
    for shares in np.random.default_rng(0).uniform(0.3, 0.7, (12, 2)):
        reading = reading_at(page, *shares)
        assert cells[reading.cell].holds(oblique_point(size, -25, 20, 0.45, shares), slack=0.06)
        assert reading.value == pytest.approx(expected[reading.cell], rel=DIGITS)


def test_surface_shows_its_nearest_face_from_any_side(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cube = np.array(mixed_mesh.CUBE, float)
    faces = [mixed_mesh.Cell(9, cube[list(face)]) for face in mixed_mesh.CUBE_FACES]
    cluster = make_cluster({"cells": 6, "mesh": {"file": "mesh.vtu"}})
    mixed_mesh.write(cluster.home / "mesh.vtu", faces)
    play(cluster.up(), [0], Ensemble("normal", 6, 4))
    bottom, top, front, right, back, left = range(6)
    page.open(page_link(cluster))
    for axis, face in enumerate([right, front, top]):
        page.select("axis", axis)
        assert reading_at(page, 0.5, 0.5).cell == face
    page.select("axis", 3)
    for turn, tilt, face in [(180, 0, back), (-90, 0, left), (0, -90, bottom)]:
        page.enter("turn", turn)
        page.enter("tilt", tilt)
        assert reading_at(page, 0.5, 0.5).cell == face

    picture = "return document.getElementById('map').toDataURL()"
    page.enter("turn", 45)
    page.enter("tilt", 0)
    outlined = page.script(picture)
    page.press("#lines")
    assert page.script(picture) != outlined


def test_gauge_is_exact_and_the_dry_cutoff_can_be_set(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(
        GRID | {"gauges": {"<b>weir": 123, "z": 500}, "runs": {"count": 4000}}
    ).up()
    values = np.random.default_rng(0).uniform(1, 2, (60, 1000)).astype("f4")
    for run_id, one in enumerate(values):
        with quorra.attach(np.arange(1000), dir=cluster.dir, run=run_id) as run:
            for step in range(4):
                run.send("depth", step, one * (step + 1))
    page.open(page_link(cluster) + "#step=1")
    shown = [number(row[1]) for row in page.rows("cell-body")][::-1]
    exact = np.percentile(2 * values[:, 123], [1, 5, 50, 95, 99], method="inverted_cdf")
    np.testing.assert_allclose(shown, exact, rtol=DIGITS)
    place = "return document.getElementById('cell-place').textContent"
    assert page.script(place).startswith("<b>weir, ")
    page.enter("cell", "z")
    assert page.script(place).startswith("z, ")

    assert reading_at(page, 0.7, 0.7).colour != DRY_COLOUR
    page.enter("cutoff", 4)
    assert reading_at(page, 0.7, 0.7).colour == DRY_COLOUR and "dry up to 4 m" in page.caption


def test_each_field_is_drawn_on_its_own_place_with_its_own_steps(
    make_cluster: MakeCluster, page: Browser
) -> None:
    corners = np.array([(0, 0, 0), (4, 0, 0), (4, 3, 0), (0, 3, 0)], float)
    places = {
        "corners": {"nodes": 51 * 21},
        "plate": {"nodes": 4, "mesh": {"file": "plate.vtu"}},
    }
    fields = {
        "depth": {"units": "m"},
        "arrival": {"derive": "arrival_time", "from": "depth", "above": 2},
        "head": {"place": "corners", "steps": 1},
        "p": {"place": "plate", "steps": 3, "time": {"times": [0, 10, 45]}},
    }
    cluster = make_cluster(GRID | {"time": {"step": 5}, "places": places, "fields": fields})
    mixed_mesh.write(cluster.home / "plate.vtu", [mixed_mesh.Cell(9, corners)])
    with quorra.attach(np.arange(1000), dir=cluster.up().dir, run=0) as run:
        for step in range(4):
            run.send("depth", step, step * (np.arange(1000) % 50 < 25))
        for step in range(3):
            run.send("p", step, 100.0 * step + np.arange(4))
        run.send("head", 0, np.arange(51 * 21) + 1.0)

    page.open(page_link(cluster) + "#field=arrival")
    assert "t =" not in page.caption and "step" not in page.caption
    assert 10 <= reading_at(page, 0.25, 0.5).value <= 15
    assert reading_at(page, 0.75, 0.5).text.startswith("never\n")
    page.click(0.75, 0.5)
    assert page.rows("cell-body")[0][1] == "never"
    page.select("field", "head")
    check_map(page, np.arange(51 * 21).reshape(21, 51) + 1, 51, 21)
    page.select("field", "p")
    page.enter("step", 2)
    assert "t = 45 s" in page.caption
    assert [reading_at(page, x, 0.8).text for x in (0.2, 0.8)] == ["203\nnode 3", "202\nnode 2"]


def test_study_without_geometry_shows_every_cell_against_time(
    make_cluster: MakeCluster, page: Browser
) -> None:
    fields = {"depth": {"units": "m"}, "speed": {"units": "m/s", "precision": "float64"}}
    cluster = make_cluster({"cells": 60, "fields": fields}).up()
    play(cluster, [0, 1], Ensemble("normal", 60, 4))
    page.open(page_link(cluster))
    page.select("field", "speed")
    expected = Viewer(cluster).maps("speed", statistics="p95")[1].reshape(4, 60)
    assert "m/s" in check_map(page, expected, 60, 4)[0].text
    page.click(40.5 / 60, 0.5 / 4)
    assert number(page.rows("cell-body")[1][1]) == pytest.approx(expected[0, 40], rel=DIGITS)


def test_cells_at_float32s_resolution_are_pointed_out_on_the_map_of_the_rank_error(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(GRID | {"steps": 1}).up()
    levels = np.random.default_rng(0).uniform(1, 2, (10, 20, 50))
    levels[:, :, :10] = 1.23456789  # dry, and so at the level of the bed
    for run_id, level in enumerate(levels):
        with quorra.attach(np.arange(level.size), dir=cluster.dir, run=run_id) as run:
            run.send("depth", 0, level.ravel())
    page.open(page_link(cluster))
    page.press("#statistic [value=p50]")
    page.select("quantity", "rankError")
    page.wait_for_caption("20% at float32's resolution")
    assert 'precision = "float64"' in page.caption
    dry, wet = reading_at(page, 0.1, 0.5), reading_at(page, 0.7, 0.5)
    assert (dry.value, wet.value) == (0, 0)
    assert "seven digits" in dry.text and "seven digits" not in wet.text


def test_a_sensitivity_map_comes_with_its_margin_what_is_unexplained_and_its_warnings(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(sensitivity.STUDY).up()
    page.open(page_link(cluster))
    page.select("quantity", "sensitivity")
    page.wait_for_text("sensitivity", "needs 26 runs")
    sensitivity.play(cluster, range(64))
    page.wait_for_caption("64 runs")
    page.select("input", "roughness")
    maps = quorra.open(cluster.dir).isel(step=1)

    reading = check_map(page, 100 * maps.depth_sensitivity.values[1].reshape(10, 16), 16, 10)[-1]
    assert re.search(r"margin 1\.\d%; unexplained 0\.\d%", reading.text)
    assert "is unexplained" in page.text("sensitivity") and "needs" not in page.text("sensitivity")
    page.select("quantity", "mainInput")
    first, last = (reading_at(page, 0.5, y) for y in (0.05, 0.95))
    assert first.text.startswith("inflow") and last.text.startswith("roughness")
    assert first.colour != last.colour
    page.select("quantity", "sd")
    check_map(page, maps.depth_sd.values.reshape(10, 16), 16, 10)
    page.click(0.5, 0.95)
    assert {"kurtosis", "inflow", "unexplained"} <= {row[0] for row in page.rows("cell-body")}


@pytest.mark.parametrize("accuracy", [{"error": 2}, {}], ids=["stated", "default"])
def test_the_page_gives_the_verdict_on_the_error_once_the_study_has_ended(
    make_cluster: MakeCluster, page: Browser, accuracy: dict[str, Any]
) -> None:
    cluster = make_cluster({**GRID, **accuracy, "runs": {"count": 10}}).up()
    play(cluster, range(9))
    page.open(page_link(cluster))
    page.wait_for_text("stated-error", "±2 at p50" if accuracy else "No error was chosen")
    page.driver.execute_script("document.getElementById('stated-error').open = true")
    assert "worst cells" not in page.text("stated-error")

    play(cluster, [9])

    page.wait_for_text("stated-error", "The worst cells are certified to within")
    assert ("Every cell is within the stated error" in page.text("stated-error")) == bool(accuracy)


def test_the_page_shows_sampling_errors_and_tolerances_and_saves_kept_values(
    make_cluster: MakeCluster, page: Browser
) -> None:
    depth = {"units": "m", "sampling_error": True, "keep_values": True, "tolerance": 1000}
    changes = {"fields": {"depth": depth}, "percentiles": [50], "runs": {"stop_at": [10]}}
    cluster = make_cluster({**GRID, **changes}).up()
    play(cluster, [*range(5, 10), *range(5)])  # and the saved table has them by id
    maps = quorra.open(cluster.dir).isel(step=2, percentile=0)
    page.open(page_link(cluster) + "#quantity=samplingError&cell=7&step=2")
    page.wait_for_text("tolerances", "With 10 runs, depth meets its tolerance of 1000 m")
    page.wait_for_text("convergence-body", "With 10 runs")  # the map has then found its size
    page.settle()

    lower, upper = maps.depth_confidence_lower, maps.depth_confidence_upper
    error = np.maximum(upper - maps.depth, maps.depth - lower)
    check_map(page, np.reshape(np.asarray(error), (20, 50)), 50, 20)
    shown = [number(word) for word in page.rows("cell-body")[-1][1].split(" to ")]
    assert shown == pytest.approx([float(lower[7]), float(upper[7])], rel=DIGITS)
    saved = page.saved("#cell-save", "test-epoch10-depth-7.csv").decode().splitlines()
    table = np.loadtxt(saved, delimiter=",", skiprows=1)
    np.testing.assert_array_equal(table[:, [0, 3]].T, [maps.run, maps.depth_values[:, 7]])
