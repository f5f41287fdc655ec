"""What the live page still gets wrong. Each test asserts the right outcome."""

import contextlib
import socket
from typing import Any, Optional
from urllib.parse import urlsplit

import numpy as np
import pytest

from reported.trigger import TRIGGER
from support.browser import Browser
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, private_network, wait_until, within
from support.given_values import ONE_RANK, send_runs
from support.viewer import page_link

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without TLS, the page sends its token to anyone"
)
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="once the servers stop, the last cell's figures stay"
)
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason='a link drops Hold and "Since" without a word'
)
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a frozen standby vanishes from the list of servers"
)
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason='"Save runs" fails in silence while disconnected'
)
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="colours from 2 to 1 are replaced without a word"
)
def test_colours_that_end_below_their_start_are_refused(cluster: Cluster, page: Browser) -> None:
    page.open(page_link(cluster))
    page.enter("low", 2)
    page.enter("high", 1 if TRIGGER else 3)
    typed, used = (property_of(page, "high", name) for name in ("value", "placeholder"))
    assert used == typed or page.text("mistyped")
