"""A tolerance is judged on a fair sample of the map."""

from typing import Any

import numpy as np
import pytest
from scipy import stats

from support.given_values import SERVER, give_solver, saved, send_runs
from support.viewer import Viewer


def sampling_errors(values, percentile: float):
    """For each series: from the exact percentile to the far end of its 95% confidence interval."""
    ordered, runs = np.sort(values, axis=0), len(values)
    low, high = stats.binom.ppf([0.025, 0.975], runs, percentile / 100).astype(int)
    exact = ordered[int(np.ceil(percentile * runs / 100)) - 1]
    return np.maximum(exact - ordered[low - 1], ordered[high] - exact)


@pytest.mark.parametrize("gauges", [0, 64], ids=["control_without_gauges", "with_gauges"])
def test_gauges_do_not_decide_the_tolerance(make_cluster, gauges):
    cells, steps, runs, tolerance = 4096, 120, 40, 0.1
    spread = np.zeros(cells, "f4")  # nine cells in ten stay dry
    spread[:200], spread[200:400] = 0.01, 1  # a calm reservoir, and a flood plain
    noise = np.random.default_rng(1).standard_normal((runs, steps, cells), "f4")
    values = (10 + noise * spread) * (spread > 0)
    cluster = make_cluster(
        {
            "cells": cells,
            "steps": steps,
            "percentiles": [50],
            "gauges": list(range(gauges)),  # in the reservoir
            "fields": {"depth": {"tolerance": tolerance}},
            "runs": {"count": runs, "stop_at": [20]},
            "server": SERVER,
        }
    )
    give_solver(cluster, values)

    cluster.run()

    maps = saved(cluster)
    within = sampling_errors(values[maps["run"].values][..., :400], 50) <= tolerance
    assert within.mean() < 0.6
    verdict = maps.attrs["tolerance_verdict"]
    assert maps.sizes["run"] == runs, f"only {within.mean():.0%} are within it, but: {verdict}"
    assert "does not meet" in verdict


def test_every_percentile_of_a_series_must_meet_the_tolerance(make_cluster):
    runs, cells = 200, 2000
    noise = np.random.default_rng(1).normal(size=(runs, cells))
    values = 0.01 * noise
    for first, side in ((0, -1), (90, 1)):  # 4.5% have a long lower tail, and 4.5% an upper one
        tail = slice(first, first + 90)
        values[:, tail] += side * 10 * np.maximum(noise[:, tail], 0)
    fields = {"depth": {"tolerance": 0.1}}
    changes: dict[str, Any] = {"cells": cells, "steps": 1, "percentiles": [5, 95], "fields": fields}
    cluster = make_cluster({**changes, "runs": {"count": runs}, "server": SERVER}).up()
    send_runs(cluster, values)

    judged = Viewer(cluster).json("/v1/tolerances")

    within = np.maximum(sampling_errors(values, 5), sampling_errors(values, 95)) <= 0.1
    assert within.mean() == pytest.approx(0.91)
    assert not judged["met"], judged["verdict"]


def test_a_tolerance_is_judged_on_2048_series(make_cluster):
    changes = {"cells": 2100, "steps": 1, "fields": {"depth": {"tolerance": 1}}, "server": SERVER}
    cluster = make_cluster(changes).up()
    send_runs(cluster, np.random.default_rng(1).normal(size=(3, 2100)))

    judged = Viewer(cluster).json("/v1/tolerances")

    assert judged["fields"]["depth"]["series"] >= 2048


@pytest.mark.parametrize(
    ("wet", "calm", "met", "thinned"),
    [(1, 0.99, True, True), (1, 0.9, False, True), (1, 0.95, None, False), (0.1, 1, True, False)],
    ids=["clearly_met", "clearly_not", "close", "mostly_dry"],
)
def test_a_binned_field_reads_its_whole_sample_only_if_a_part_leaves_doubt(
    make_cluster, wet, calm, met, thinned
):
    cells, runs = 4_000_000, 10  # one cell in 417 is sampled
    random = np.random.default_rng(1)
    spread = np.where(random.random(cells) < calm, 0.01, 1) * (np.arange(cells) < wet * cells)
    values = (np.arange(1, runs + 1)[:, None] * spread).astype("f4")
    fields = {"depth": {"tolerance": 0.5, "absolute_error": 0.01}}
    changes: dict[str, Any] = {"cells": cells, "steps": 1, "percentiles": [50], "fields": fields}
    cluster = make_cluster({**changes, "runs": {"count": runs}, "server": SERVER}).up()
    send_runs(cluster, values)

    judged = Viewer(cluster).json("/v1/tolerances")

    expected = wet * cells / 417 / (4 if thinned else 1)
    assert judged["fields"]["depth"]["series"] == pytest.approx(expected, rel=0.1)
    assert met is None or judged["met"] == met, judged["verdict"]
