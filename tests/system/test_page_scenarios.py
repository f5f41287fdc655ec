"""The page's manifest, captions and figures are those of the scenario that it shows."""

import json

import numpy as np

from support.browser import Browser, number
from support.cluster import MakeCluster
from support.given_values import ONE_RANK, csv, send_runs
from support.viewer import page_link

STUDY = {
    "cells": 4,
    "steps": 1,
    "mesh": {"shape": [2, 2]},
    "return_periods": [10],
    "scenarios": {"old": {"levee": 0}, "new": {"levee": 1}},
    "weights": {"table": "rates.csv", "columns": ["rate"], "withdrawn": [0]},
    "fields": {"depth": {"keep_values": True, "compare_with": "old", "sampling_error": True}},
    "runs": {"count": 24},
    **ONE_RANK,
}
DEPTH = 1.234512  # which five digits round down


def test_the_page_tells_of_the_chosen_scenario_alone(
    make_cluster: MakeCluster, page: Browser
) -> None:
    cluster = make_cluster(STUDY)
    (cluster.home / "rates.csv").write_text(csv({"rate": [0.02] * 12}))
    send_runs(cluster.up(), np.full((24, 4), DEPTH), np.delete(np.arange(24), 2))
    page.open(page_link(cluster) + "#scenario=old&cell=1")
    page.wait_for_caption("1 run withdrawn")
    page.wait_for_text("manifest-runs", "20, 22. Withdrawn and left out: 0")
    assert page.text("manifest-runs").startswith("4, 6, 8") and "10 runs of" in page.caption

    page.select("scenario", "new")
    page.wait_for_text("manifest-runs", "1, 3, 5, 7")
    assert "withdrawn" not in page.caption and page.text("manifest-size").startswith("12 runs")
    _, _, most, interval = page.rows("cell-body")[0]
    lower, upper = map(number, interval.split(" to "))
    assert lower <= DEPTH <= min(upper, number(most))

    page.select("quantity", "paired")
    page.wait_for_text("manifest-runs", "no partner in old or no weight: 1, 3")
    assert "depth itself, in new" in page.text("cell-body")
    name = f"test-new-epoch{cluster.status()['epoch']}-manifest.json"
    manifest = json.loads(page.saved("#manifest-save", name))
    assert (sorted(manifest["manifest"]), manifest["scenario"]) == (list(range(5, 24, 2)), "new")

    page.select("quantity", "exceedance")
    page.wait_for_caption("chance in one event of exceeding")
