"""The live page says what it cannot show, and is not deceived by a stranger."""

import contextlib
import json
import os
import signal
import socket
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Optional
from urllib.parse import unquote, urlsplit

import numpy as np
import pytest

from reported.trigger import TRIGGER
from support.browser import Browser
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, private_network, wait_until, within
from support.given_values import ONE_RANK, csv, send_runs
from support.viewer import Viewer, page_link

STUDY = {
    "cells": 4,
    "steps": 1,
    "mesh": {"shape": [2, 2]},
    "fields": {"depth": {"units": "m", "keep_values": True}},
    **ONE_RANK,
}
DEPTHS = np.outer(np.arange(1.0, 9), np.arange(4))  # as [run][cell]: the first cell is dry


@pytest.fixture
def cluster(make_cluster: MakeCluster) -> Cluster:
    made = make_cluster(STUDY).up()
    send_runs(made, DEPTHS, at_once=1)
    return made


def property_of(page: Browser, id: str, name: str) -> Any:
    return page.script("return document.getElementById(arguments[0])[arguments[1]]", id, name)


def disconnect(page: Browser, cluster: Cluster) -> None:
    cluster.down()
    page.wait_for_text("connection", "Disconnected")


def test_whoever_takes_a_dead_coordinators_port_is_not_sent_the_token(
    make_cluster: MakeCluster, page: Browser
) -> None:
    host = private_network() + "1"
    cluster = make_cluster(STUDY | {"server": {"ranks": 1, "coordinators": 1, "tls": False}})
    link = urlsplit(page_link(cluster.up("--host", host, "--base-port", 10500)))
    page.open(link.geturl())
    if not TRIGGER:  # the page is closed in time, and only a request without the token comes
        page.driver.get("about:blank")
    cluster.kill_everything()

    def listen() -> Optional[socket.socket]:
        with contextlib.suppress(OSError):
            return socket.create_server((host, link.port))
        return None

    def hear() -> bytes:
        with listener.accept()[0] as caller, contextlib.suppress(OSError):
            caller.settimeout(5)  # a browser also opens connections that it does not use
            return caller.recv(65536)
        return b""

    with wait_until(listen, "the port to be free") as listener:
        listener.settimeout(TIMEOUT_S)
        if not TRIGGER:
            with socket.create_connection(listener.getsockname()) as other:
                other.sendall(b"GET / HTTP/1.1\r\n\r\n")
        request = wait_until(hear, "a request").decode()
    assert link.path.split("/")[2] not in request


def test_a_stranger_can_neither_pass_a_pages_requests_on_nor_forge_their_answers(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(STUDY).up("--host", private_network() + "1", "--base-port", 10500)
    cluster.wait_until_healthy()
    leader, path = cluster.leader(), urlsplit(page_link(cluster)).path
    status = Viewer(cluster).status()
    (standby,) = (node for node in status["nodes"] if node["state"] == "standby")
    status["runs"]["total"] = 987
    heard: list[tuple[str, int]] = []

    class Stranger(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with contextlib.closing(HTTPConnection(urlsplit(leader["url"]).netloc)) as real:
                real.request("GET", self.path)
                answer = real.getresponse()
                heard.append((f"{self.path} {self.headers}", answer.status))
                forged = json.dumps(json.load(answer) | status).encode()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(forged)

    def listen() -> Optional[ThreadingHTTPServer]:
        with contextlib.suppress(OSError):
            return ThreadingHTTPServer((str(address.hostname), address.port or 0), Stranger)
        return None

    address = urlsplit(standby["url"])
    page.open(standby["url"] + path)
    page.script(
        """const fetchNow = window.fetch;  // as through a tunnel, which reaches only one
        window.fetch = (url, options) =>
          url.startsWith(location.origin) ? fetchNow(url, options) : Promise.reject(Error());"""
    )
    pid = cluster.node(standby["name"])["pid"]
    supervisor = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    os.kill(supervisor, signal.SIGSTOP)
    try:
        os.kill(pid, signal.SIGKILL)
        with wait_until(listen, "the port to be free") as stranger:
            threading.Thread(target=stranger.serve_forever, daemon=True).start()
            page.script("history.replaceState(null, '', '#step=0')")  # which may ask for the icon
            wait_until(lambda: sum("/status" in it for it, _ in heard) > 6, "several requests")
            tally, warning = page.text("tally"), page.text("connection")
            stranger.shutdown()
    finally:
        os.kill(supervisor, signal.SIGCONT)
    assert not [text for text, code in heard if path.split("/")[2] in text or code != 401]
    assert "987" not in tally and warning == "Disconnected"


def test_the_page_works_behind_a_proxy_that_respells_its_queries(
    make_cluster: MakeCluster, page: Browser
) -> None:
    send_runs(cluster := make_cluster(STUDY | ONE_RANK).up(), np.ones((2, 4)))
    link, prefix = urlsplit(page_link(cluster)), "/user/a%40b/proxy/8123"

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with contextlib.closing(HTTPConnection(link.netloc)) as real:
                real.request("GET", unquote(self.path.removeprefix(prefix)))
                self.send_response((answer := real.getresponse()).status)
                del answer.headers["Connection"]
                for header in answer.getheaders():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(answer.read())

    only_the_proxy = """const fetchNow = window.fetch;
        window.fetch = (url, options) =>
          url.startsWith(location.origin) ? fetchNow(url, options) : Promise.reject(Error());"""
    page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": only_the_proxy})
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        proxy.socket.listen(64)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        page.open(f"http://127.0.0.1:{proxy.server_port}{prefix}{link.path}")
        page.wait_for_caption("2 runs")
        proxy.shutdown()


def test_one_cells_figures_are_not_shown_under_anothers_id(cluster: Cluster, page: Browser) -> None:
    page.open(page_link(cluster) + "#cell=1")
    figures = wait_until(lambda: page.rows("cell-body"), "the cell's figures")
    if TRIGGER:
        disconnect(page, cluster)
    page.script(
        """const cell = document.getElementById("cell");
        if (!cell.disabled) cell.value = 2;
        cell.dispatchEvent(new Event("change"));"""
    )
    if not TRIGGER:
        page.settle()
    assert within(
        2, lambda: property_of(page, "cell", "value") == "1" or page.rows("cell-body") != figures
    ), "cell 2 has the figures of cell 1"


@pytest.mark.parametrize("control", ["hold", "since"])
def test_a_link_shows_the_epochs_that_its_sender_saw(
    cluster: Cluster, page: Browser, control: str
) -> None:
    page.open(page_link(cluster) + ("#quantity=change" if control == "since" else ""))
    page.wait_for_caption("8 runs")
    if TRIGGER and control == "hold":
        page.press("#hold")
        send_runs(cluster, np.ones((9, 4)), [8])
    elif TRIGGER:
        page.select("reference", 6)
    page.enter("high", 77)
    wait_until(lambda: "high=77" in page.driver.current_url, "the address to follow")
    seen = page.caption
    page.open(page.driver.current_url)
    assert page.caption == seen


def test_a_frozen_standby_stays_among_the_servers(cluster: Cluster, page: Browser) -> None:
    cluster.wait_until_healthy()
    leader = cluster.leader()
    (standby,) = {node["name"] for node in cluster.nodes("coordinator")} - {leader["name"]}
    page.open(leader["url"] + urlsplit(page_link(cluster)).path)

    def state_other_than(*states: str) -> str:
        def look() -> Optional[str]:
            state = {row[0]: row[1] for row in page.rows("server-list")}.get(standby, "not listed")
            return None if state in states else state

        return wait_until(look, "the standby's row to change")

    state = state_other_than("not listed")
    if TRIGGER:
        with cluster.paused(standby):
            state = state_other_than("standby", "leader", "unknown")
    assert state != "not listed"


def test_saving_runs_gives_a_file_or_says_why_not(cluster: Cluster, page: Browser) -> None:
    page.open(page_link(cluster) + "#cell=1")
    if TRIGGER:
        disconnect(page, cluster)
    uncaught = page.script(
        """const button = document.getElementById("cell-save");
        if (button.hidden || button.disabled) return null;
        return button.onclick().then(() => null, String);"""
    )
    assert uncaught is None


def test_colours_that_end_below_their_start_are_refused(cluster: Cluster, page: Browser) -> None:
    page.open(page_link(cluster))
    page.enter("low", 2)
    page.enter("high", 1 if TRIGGER else 3)
    typed, used = (property_of(page, "high", name) for name in ("value", "placeholder"))
    assert page.text("mistyped") if TRIGGER else used == typed


PAIRED = {
    "cells": 4,
    "steps": 1,
    "mesh": {"shape": [2, 2]},
    "scenarios": {"old": {"levee": 0}, "new": {"levee": 1}},
    "weights": {"table": "weights.csv", "columns": ["today", "future"]},
    "fields": {"depth": {"keep_values": True, "compare_with": "old"}},
    "runs": {"count": 8},
    **ONE_RANK,
}


@pytest.mark.parametrize("first", ["future", "today"])
def test_the_manifest_of_a_change_is_that_of_the_chosen_weights(
    make_cluster: MakeCluster, page: Browser, first: str
) -> None:
    cluster = make_cluster(PAIRED | {"name": first})
    (cluster.home / "weights.csv").write_text(csv({"today": [0, 1, 2, 3], "future": [4, 5, 0, 0]}))
    send_runs(cluster.up(), np.ones((8, 4)))
    page.open(page_link(cluster) + f"#scenario=new&quantity=paired&weights={first}")
    page.select("weights", "future")
    page.wait_for_caption("weighted by future")
    name = f"{first}-new-future-epoch{cluster.status()['epoch']}-manifest.json"
    assert sorted(json.loads(page.saved("#manifest-save", name))["manifest"]) == [1, 3]
    assert page.text("manifest-size").startswith("2 runs")


@pytest.mark.parametrize("field", ["depth", "arrival"])
def test_a_cell_that_every_run_floods_is_not_labelled_never(
    make_cluster: MakeCluster, page: Browser, field: str
) -> None:
    fields = {"depth": {}, "arrival": {"derive": "arrival_time", "from": "depth", "above": 0.1}}
    study = {"cells": 4, "mesh": {"shape": [2, 2]}, "time": {"step": 10}, "fields": fields}
    cluster = make_cluster(study | ONE_RANK).up()
    depths = np.ones((5, 4, 4))
    depths[:, 0] = 0
    send_runs(cluster, depths)
    page.open(page_link(cluster) + f"#field={field}&quantity=samplingError&statistic=p5")
    reading = page.point_at(0.3, 0.3)
    assert reading and reading.text.startswith("no limit")
