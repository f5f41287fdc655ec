"""docs/guide/page.md: the page shows nothing false, and can be used at any width."""

import re
from typing import Any, Iterator
from urllib.parse import urlsplit

import numpy as np
import pytest
from selenium.webdriver import ActionChains, Keys

from support.browser import Browser, number
from support.cluster import Cluster, MakeCluster, private_network, wait_until
from support.given_values import give_solver, send_runs, uniform_parameters
from support.studies import play
from support.viewer import Viewer, page_link

GRID = {"mesh": {"shape": [50, 20]}}


def with_values(make_cluster: MakeCluster, values: Any, **changes: Any) -> Cluster:
    """`values` are [run][cell]."""
    cluster = make_cluster(GRID | {"steps": 1, "runs": {"count": 4000}} | changes).up()
    send_runs(cluster, values)
    return cluster


def readout(page: Browser, x: float = 0.51, y: float = 0.52) -> str:
    reading = page.point_at(x, y)
    assert reading
    return reading.text


def type_in(page: Browser, id: str, text: str) -> None:
    box = page.driver.find_element("id", id)
    box.send_keys(Keys.CONTROL, "a")
    box.send_keys(text, Keys.TAB)
    page.settle()


def fail(cluster: Cluster, runs: range) -> None:
    api = Viewer(cluster)
    for run in runs:
        api.json("/v1/claims", {"claims": [{"run": run, "attempt": 1, "owner": "test"}]})
        reason = "the solver exited with 1, after the time step had fallen below its least"
        api.json("/v1/fences", {"fences": [{"run": run, "attempt": 1, "reason": reason}]})


@pytest.mark.parametrize("restart", [True, False])
def test_an_open_page_takes_up_corrected_units_times_and_geometry(
    make_cluster: MakeCluster, page: Browser, restart: bool
) -> None:
    cluster = make_cluster(GRID | {"time": {"step": 1}}).up()
    play(cluster, [0])
    page.open(page_link(cluster) + "#statistic=p50&cell=0&step=1")
    assert " m\n" in readout(page) or " m (" in readout(page)

    def correct(changes: Any) -> None:
        if restart:
            cluster.down()
        cluster.revise(changes)
        cluster.up()

    correct({"fields": {"depth": {"units": "ft"}}, "time": {"units": "h"}})
    page.wait_for_caption("depth, median. t = 1 h")
    assert readout(page).split()[1] == "ft"
    correct({"mesh": {"origin": [100, 0]}})
    page.wait_for_text("cell-place", "x = 100.5 m")


def test_every_bound_that_is_written_holds_the_exact_value(
    make_cluster: MakeCluster, page: Browser
) -> None:
    values = np.random.default_rng(0).uniform(-1e-3, 1e-3, (30, 1000)) + 1234.5678
    values = (values * np.where(np.arange(1000) % 2, 1, -1)).astype("f4")
    depth = {"sampling_error": True, "moments": True}
    cluster = with_values(make_cluster, values, fields={"depth": depth}, percentiles=[50])
    exact = np.percentile(values.astype(float), 50, axis=0, method="inverted_cdf")
    page.open(page_link(cluster))
    for cell in 0, 1:
        page.enter("cell", cell)
        guaranteed, confidence, mean, *_ = page.rows("cell-body")
        for interval in guaranteed[-1], confidence[-1]:
            low, high = map(number, interval.split(" to "))
            assert low <= exact[cell] <= high and high - low < 0.11
        assert abs(number(mean[1]) - values[:, cell].mean(dtype=float)) <= number(mean[2])

    page.select("quantity", "samplingError")
    planes = "estimate,confidence_lower,confidence_upper"
    estimate, lower, upper = Viewer(cluster).maps(planes=planes)[1].reshape(3, -1)
    for x in np.linspace(0.05, 0.95, 10):
        reading = page.point_at(x, 0.52)
        assert reading
        assert reading.value >= np.maximum(upper - estimate, estimate - lower)[reading.cell]


def test_a_chance_comes_with_bounds_that_hold_the_truth(
    make_cluster: MakeCluster, page: Browser
) -> None:
    values = np.random.default_rng(0).lognormal(0, 1, (150, 1000)).astype("f4")
    page.open(page_link(with_values(make_cluster, values)) + "#quantity=exceedance&threshold=4")
    truth = 100 * (values > 4).mean(axis=0)
    most = re.search(r"estimates, each within (\S+) points", page.caption)
    assert most
    for x in np.linspace(0.05, 0.95, 10):
        reading = page.point_at(x, 0.52)
        bounds = reading and re.search(r"guaranteed (\S+) to (\S+) %", reading.text)
        assert reading and bounds and number(bounds[1]) <= truth[reading.cell] <= number(bounds[2])
        assert abs(reading.value - truth[reading.cell]) <= number(most[1])


def test_a_typed_number_is_read_as_it_was_meant_or_refused(
    make_cluster: MakeCluster, page: Browser
) -> None:
    page.open(page_link(with_values(make_cluster, np.ones((1, 1000)))) + "#quantity=exceedance")
    for text, meant in {"1,5": "1.5", "0,125": "0.125", "−2e1": "−20", "2.500": "2.5"}.items():
        type_in(page, "threshold", text)
        assert f"exceeding {meant} m" in page.caption and page.text("mistyped") == ""
    for id, text in [
        ("threshold", "1,500"),
        ("threshold", "3 ft"),
        ("high", "1.2.3"),
        ("cutoff", "-1"),
        ("cell", "1000"),
        ("cell", "1,5"),
    ]:
        type_in(page, id, text)
        assert f'"{text}" was not taken' in page.text("mistyped")
        assert "exceeding 2.5 m" in page.caption and page.text("cell-place") == ""


def test_servers_that_have_stopped_are_not_shown_as_up(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(GRID).up()
    page.open(page_link(cluster))
    page.wait_for_text("replication", "copies")
    page.wait_for_text("one-disk", "all their copies on one disk")
    cluster.down()
    page.wait_for_text("connection", "Disconnected")
    assert {row[1] for row in page.rows("server-list")} == {"unknown"}
    assert page.text("replication") == "" and "Not known" in page.text("run-list")
    cluster.up()
    wait_until(
        lambda: ["rank-0", "up"] in (row[:2] for row in page.rows("server-list")),
        "the page to find the servers",
    )


def test_a_study_begun_afresh_at_the_same_address_is_not_taken_for_the_old_one(
    make_cluster: MakeCluster, page: Browser
) -> None:
    study = GRID | {"server": {"coordinators": 1}}
    address = "--host", private_network() + "1", "--base-port", "10500"
    cluster = make_cluster(study).up(*address)
    play(cluster, [0])
    link = page_link(cluster)
    page.open(link)
    page.wait_for_text("tally", "1 of 20")
    cluster.down()
    other = make_cluster(study).up(*address)
    assert urlsplit(page_link(other)).netloc == urlsplit(link).netloc
    play(other, range(3))
    page.wait_for_text("warning", "The coordinator says")
    assert page.text("connection") == "Disconnected" and "1 run of" in page.caption
    assert page.text("tally") == "1 of 20 runs"


def test_a_study_that_stopped_early_is_not_live(make_cluster: MakeCluster, page: Browser) -> None:
    runs = {"count": 200, "concurrency": 2, "command": ["/no/such/solver"]}
    cluster = make_cluster(GRID | {"runs": runs})
    assert cluster.run(check=False).returncode != 0
    page.open(page_link(cluster.up()))
    page.wait_for_text("connection", "Idle")
    assert "No run is running" in page.text("warning")


@pytest.mark.parametrize("counted, badge", [(0, "Failed"), (1, "Ended"), (3, "Complete")])
def test_a_study_is_complete_only_if_every_run_counted(
    make_cluster: MakeCluster, page: Browser, counted: int, badge: str
) -> None:
    cluster = make_cluster(GRID | {"runs": {"count": 3, "max_attempts": 1}}).up()
    play(cluster, range(counted))
    fail(cluster, range(counted, 3))
    page.open(page_link(cluster))
    page.wait_for_text("connection", badge)


def test_a_link_restores_the_zoom_even_in_an_open_tab(
    make_cluster: MakeCluster, page: Browser
) -> None:
    link = page_link(with_values(make_cluster, np.arange(1000.0)[None]))
    page.open(link)
    page.wait_for_text("convergence-body", "needs a few runs")
    whole = readout(page)
    page.mouse("mouseWheel", 0.2, 0.7, deltaX=0, deltaY=-600)
    wait_until(lambda: "zoom=4" in page.driver.current_url, "the address to have the zoom")
    zoomed, address = readout(page), page.driver.current_url
    assert zoomed != whole

    page.open(address)
    assert readout(page) == zoomed
    page.driver.get(link + "#statistic=p5")
    page.wait_for_caption(", 5th percentile")
    assert readout(page) == whole
    page.driver.get(address)
    page.wait_for_caption("95th percentile")
    assert readout(page) == zoomed


def test_the_keys_work_after_a_click_and_the_bold_line_is_the_median(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(GRID | {"percentiles": [50, 90, 99]}).up()
    play(cluster, range(3))
    page.open(page_link(cluster) + "#step=1&cell=3")
    page.press("#fit")
    ActionChains(page.driver).send_keys(Keys.ARROW_RIGHT).perform()
    page.wait_for_caption("step = 2")
    key_of_bold = """return [...document.querySelectorAll("#cell-body [class=line] + text")]
        .map((text) => text.textContent)"""
    assert page.script(key_of_bold) == ["p50"]
    ActionChains(page.driver).send_keys(" ").perform()
    assert page.text("play") == "Pause"


@pytest.fixture(params=[390, 1280])
def sized(request: pytest.FixtureRequest, page: Browser) -> Iterator[Browser]:
    page.resize(request.param, 800)
    yield page
    page.resize()


def test_a_small_screen_has_room_for_the_map_and_the_failed_runs(
    make_cluster: MakeCluster, sized: Browser
) -> None:
    runs = {"count": 4000, "max_attempts": 1}
    cluster = make_cluster(GRID | {"runs": runs, "parameters": uniform_parameters(3)}).up()
    play(cluster, range(4))
    fail(cluster, range(4, 10))
    sized.open(page_link(cluster) + "#quantity=samplingError")
    sized.wait_for_text("run-list", "time step")
    buttons, table, third = (
        sized.script("return document.querySelector(arguments[0]).getBoundingClientRect()", one)
        for one in ("#run-states", "#run-list", "#run-list tbody tr:nth-child(3)")
    )
    assert buttons["bottom"] <= table["top"] and third["bottom"] <= table["bottom"]
    assert sized.script("return document.documentElement.scrollWidth <= innerWidth")
    (left, right), _ = sized.plot()
    assert right - left > 270


def test_the_report_rounds_no_bound_down(make_cluster: MakeCluster) -> None:
    values = np.random.default_rng(0).lognormal(0, 1, (70, 1000)).astype("f4")
    cluster = make_cluster({"steps": 1, "runs": {"count": 70}})
    give_solver(cluster, values[:, None])
    rows = re.findall(r"depth +\d+ +(\S+)% +(\S+)%", cluster.run().stdout)
    exact = Viewer(cluster.up()).json("/v1/accuracy")["fields"]["depth"]["percentiles"]
    assert len(rows) == 5
    for row, one in zip(rows, exact):
        for shown, bound in zip(row, (one["bound"]["worst"], one["bound"]["mean"])):
            assert -1e-4 < float(shown) - 100 * bound <= 0.01
