"""What a newly opened page says of a frozen standby, a bad link and a negative threshold."""

import json
from urllib.parse import urlsplit
from urllib.request import urlopen

import numpy as np

from support.browser import Browser
from support.cluster import TIMEOUT_S, MakeCluster, wait_until
from support.given_values import ONE_RANK, send_runs
from support.viewer import page_link

STUDY = {"cells": 4, "steps": 1, "mesh": {"shape": [2, 2]}, **ONE_RANK}


def listed(link: str) -> list[str]:
    with urlopen(link + "v1/status", timeout=TIMEOUT_S) as answer:
        return [node["name"] for node in json.load(answer)["nodes"]]


def test_a_standby_that_froze_before_the_page_was_opened_is_absent(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(STUDY).up()
    send_runs(cluster, np.ones((1, 4)))
    cluster.wait_until_healthy()
    leader = cluster.leader()
    link = leader["url"] + urlsplit(page_link(cluster)).path
    (standby,) = {node["name"] for node in cluster.nodes("coordinator")} - {leader["name"]}
    with cluster.paused(standby):
        wait_until(lambda: standby not in listed(link), "the standby to be missed")
        page.open(link)
        page.wait_for_text("server-list", "absent")
    wait_until(lambda: "absent" not in page.text("server-list"), "the standby to be back")


def test_a_cut_link_and_a_negative_threshold_are_put_in_words(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(STUDY).up()
    send_runs(cluster, np.zeros((2, 4)))
    link = page_link(cluster)
    page.open(link + "#quantity=exceedance&threshold=-1")
    reading = page.point_at(0.3, 0.3)
    assert reading and "100 %" in reading.text and "dry" not in reading.text
    for cut in link[:-9], link[:-9] + "/":
        page.driver.get(cut)
        assert page.script("return document.body.innerText").startswith("This link is cut short")
