"""The margins of the inputs' shares hold, or the maps warn that they may not."""

from typing import Any

import numpy as np
import pytest
from scipy import stats

import quorra
from support.given_values import SERVER, csv, drawn, saved, send_runs


@pytest.mark.parametrize("correlation", [0, 0.4], ids=["control_independent", "correlated"])
def test_shares_hold_or_warn_if_inputs_are_correlated(make_cluster, correlation):
    runs = 200
    a, other = np.random.default_rng(1).normal(size=(2, runs))
    a = (a - a.mean()) / a.std()
    other -= other.mean() + a * np.mean(a * other)
    b = correlation * a + np.sqrt(1 - correlation**2) * other / other.std()
    fields = {"depth": {"sensitivity": True}}
    changes: dict[str, Any] = {
        "cells": 16,
        "steps": 1,
        "fields": fields,
        "design": {"table": "cases.csv"},
    }
    cluster = make_cluster({**changes, "runs": {"count": runs}, "server": SERVER})
    (cluster.home / "cases.csv").write_text(csv({"a": a, "b": b}))
    send_runs(cluster.up(), np.outer(a + b, np.ones(16)))

    cluster.quorra("export")

    maps = saved(cluster).isel(step=0, cell=0)
    if "sensitivity_warning" in maps.attrs:
        assert correlation
        return
    share, margin = maps["depth_sensitivity"].values, maps["depth_sensitivity_margin"].values
    least, most = share - margin, share + margin + float(maps["depth_unexplained"])
    for index in ((1 + correlation) / 2, (1 - correlation) / 2):  # first-order, and total
        slack = 0.05  # for a sample of 200
        assert np.all((least - slack <= index) & (index <= most + slack)), (index, share, margin)


def test_an_input_that_follows_a_column_that_is_not_listed_gets_a_warning(make_cluster):
    runs = 100
    rain, noise, gate = np.random.default_rng(1).normal(size=(3, runs))
    fields = {"depth": {"sensitivity": ["gate", "wind"]}}
    changes = {"cells": 16, "steps": 1, "fields": fields, "server": SERVER}
    cluster = make_cluster({"design": {"table": "cases.csv"}, "runs": {"count": runs}} | changes)
    (cluster.home / "cases.csv").write_text(csv({"wind": rain + noise, "gate": gate, "rain": rain}))
    send_runs(cluster.up(), np.outer(rain, np.ones(16)))

    warning = quorra.open(cluster.dir).attrs["sensitivity_warning"]

    assert warning.startswith("wind depends on rain") and "gate" not in warning


@pytest.mark.parametrize("shape", [0, 0.3], ids=["control_gumbel", "heavy_tail"])
def test_margins_hold_for_floods_with_a_heavy_tail(make_cluster, shape):
    # Each field is a trial of its own: one inflow, and one roughness that matters just as much.
    trials, runs, law = range(40), 200, stats.genextreme(-shape or 1e-3)
    inflow = {"distribution": "extreme-value", "location": 0, "scale": 1, "shape": shape}
    parameters = {f"inflow{i:02}": inflow for i in trials}
    parameters["roughness"] = {"distribution": "normal", "mean": 0, "sd": law.std()}
    fields = {f"f{i}": {"sensitivity": [f"inflow{i:02}", "roughness"]} for i in trials}
    changes: dict[str, Any] = {"cells": 1, "steps": 1, "fields": fields, "parameters": parameters}
    changes["design"] = {"sampling": "monte-carlo"}  # as in the project's own trials
    cluster = make_cluster({**changes, "runs": {"count": runs}, "server": SERVER}).up()
    for run, (*inflows, roughness) in enumerate(drawn(cluster)):
        with quorra.attach([0], dir=cluster.dir, run=run) as attempt:
            for i in trials:
                attempt.send(f"f{i}", 0, np.array([inflows[i] + roughness]))

    cluster.quorra("export")

    maps, held = saved(cluster).isel(step=0, cell=0), []
    for i in trials:
        share, margin = maps[f"f{i}_sensitivity"].values, maps[f"f{i}_sensitivity_margin"].values
        most = share + margin + float(maps[f"f{i}_unexplained"])
        held.append(np.all((share - margin <= 0.5) & (0.5 <= most)))
    assert "sensitivity_warning" not in maps.attrs
    assert np.mean(held) >= 0.8, f"the margins held in {np.mean(held):.0%} of the trials"
