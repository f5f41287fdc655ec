"""docs/guide/page.md: the page counts and lists the runs that its map uses."""

import json

import numpy as np

from support.browser import Browser
from support.cluster import MakeCluster, wait_until
from support.given_values import ONE_RANK, send_runs
from support.viewer import page_link


def test_withdrawn_runs_leave_the_caption_and_the_manifest_and_a_held_view_says_so(
    make_cluster: MakeCluster, page: Browser
) -> None:
    fields = {"depth": {}, "peak": {"derive": "peak", "from": "depth", "keep_values": True}}
    study = {"name": "levee", "cells": 4, "steps": 1, "mesh": {"shape": [2, 2]}, "fields": fields}
    cluster = make_cluster(study | ONE_RANK).up()
    send_runs(cluster, np.outer(np.arange(1.0, 9), np.ones(4)), at_once=1)
    page.open(page_link(cluster) + "#field=peak")
    page.wait_for_caption("8 runs of levee, epoch 8")
    page.press("#hold")
    wait_until(lambda: "held=8" in page.driver.current_url, "the address to have the hold")
    address = page.driver.current_url
    assert "reweighted" not in page.caption

    cluster.revise({"weights": {"withdrawn": [5, 6, 7]}})
    cluster.quorra("reweight", cluster.study_file)
    for _ in "the open page", "its link":
        page.wait_for_caption("5 runs of levee, epoch 8")
        page.wait_for_text("warning", "edited since this view was held")
        assert "3 runs withdrawn and left out; reweighted since it was held" in page.caption
        page.open(address)
    reading = page.point_at(0.3, 0.3)
    assert reading and reading.value == 5
    assert page.text("manifest-size").startswith("5 runs")
    assert page.text("manifest-runs").startswith("0–4. Withdrawn and left out: 5–7")
    saved = json.loads(page.saved("#manifest-save", "levee-epoch8-manifest.json"))
    assert (saved["manifest"], saved["left_out"]) == ([0, 1, 2, 3, 4], [5, 6, 7])

    page.select("field", "depth")  # whose summary cannot give runs back
    assert "8 runs of levee" in page.caption and "reweighted" not in page.caption
    assert page.text("manifest-runs").startswith("0–7. Withdrawn, but still in this map: 5–7")

    page.select("field", "peak")
    for _ in "let go", "hold again":
        page.press("#hold")
    assert "reweighted" not in page.caption

    cluster.revise({"weights": {"withdrawn": list(range(8))}})
    cluster.quorra("reweight", cluster.study_file)
    page.wait_for_caption("0 runs of levee")
