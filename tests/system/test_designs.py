"""Drawn parameters are independent of each other, and of a table."""

import numpy as np
import pytest

from support.cluster import Cluster
from support.given_values import SERVER, csv, drawn, saved, send_runs, uniform_parameters

DESIGNS = pytest.mark.parametrize(
    "design",
    [{"sampling": "monte-carlo"}, {"sampling": "sobol"}, {}],
    ids=["monte_carlo", "sobol", "default"],
)


@DESIGNS
def test_drawn_parameters_are_independent_of_a_table(make_cluster, design):
    runs = 1000
    jammed = np.arange(runs) % 4 == 0  # the table goes round four cases, and in one a gate jams
    changes = {"cells": 16, "steps": 1, "error": 2, "seed": 1, "runs": {"count": runs}}
    inputs = {"parameters": uniform_parameters(1), "design": {"table": "cases.csv", **design}}
    fields = {"depth": {"sampling_error": True}}
    cluster = make_cluster({**changes, **inputs, "fields": fields, "server": SERVER})
    (cluster.home / "cases.csv").write_text(csv({"jammed": jammed.astype(int)}))
    cluster.up()
    inflow = drawn(cluster)[:, 1]
    send_runs(cluster, np.outer(inflow + jammed, np.ones(16)), at_once=16)

    cluster.quorra("export")

    maps = saved(cluster).isel(step=0, cell=0).sel(percentile=99)
    ends = [float(maps[f"depth_confidence_{end}"]) for end in ("lower", "upper")]
    assert float(maps["depth"]) == pytest.approx(1.96, abs=0.1), (
        f"its confidence interval is {np.round(ends, 2)}. With the gate jammed, inflows ran only "
        f"from {inflow[jammed].min():.2f} to {inflow[jammed].max():.2f}"
    )


@DESIGNS
def test_an_unused_input_gets_no_share(make_cluster, design):
    first, second = np.triu_indices(15, 1)  # each cell is the product of one pair of inputs
    changes = {"cells": len(first), "steps": 1, "design": design, "runs": {"count": 1000}}
    inputs = {"parameters": uniform_parameters(15), "fields": {"depth": {"sensitivity": True}}}
    cluster = make_cluster({**changes, **inputs, "server": SERVER}).up()
    centred = drawn(cluster) - 0.5
    send_runs(cluster, centred[:, first] * centred[:, second], at_once=16)

    cluster.quorra("export")

    maps = saved(cluster).isel(step=0)
    assert "sensitivity_warning" not in maps.attrs
    share, margin = maps["depth_sensitivity"].values, maps["depth_sensitivity_margin"].values
    # No input has any effect by itself, so every first-order index is 0.
    name, cell = np.unravel_index(np.argmax(share - margin), share.shape)
    assert share[name, cell] - margin[name, cell] < 0.05, (
        f"where the value is x{first[cell]:02} times x{second[cell]:02}, x{name:02} has a share of "
        f"{share[name, cell]:.2f} +- {margin[name, cell]:.2f}, and the main input is "
        f"{maps['depth_main_input'].values[cell]:.0f}"
    )


@DESIGNS
def test_confidence_intervals_hold_the_true_percentile(tmp_path, design):
    truth, intervals = np.sqrt(0.1), []  # the 5th percentile of the sum of two uniform numbers
    changes = {"cells": 16, "steps": 1, "error": 0, "design": design, "runs": {"count": 200}}
    inputs = {"parameters": uniform_parameters(20), "fields": {"depth": {"sampling_error": True}}}
    for seed in range(8):
        study = {**changes, **inputs, "seed": seed, "server": SERVER}
        with Cluster(tmp_path / str(seed), study) as cluster:
            shares = drawn(cluster.up())
            send_runs(cluster, np.outer(shares[:, 14] + shares[:, 18], np.ones(16)), at_once=16)
            cluster.quorra("export")
            maps = saved(cluster).isel(step=0, cell=0).sel(percentile=5)
        intervals.append([float(maps[f"depth_confidence_{end}"]) for end in ("lower", "upper")])

    missed = [ends for ends in intervals if not ends[0] <= truth <= ends[1]]
    assert len(missed) < 4, f"{len(missed)} of 8 miss {truth:.3f}: {np.round(missed, 3).tolist()}"


def test_a_study_of_one_run_cannot_be_extended_by_another_design(make_cluster):
    changes = {"parameters": uniform_parameters(1), "runs": {"count": 1}, "server": SERVER}
    cluster = make_cluster(changes).up()
    cluster.down()
    cluster.revise({"design": {"sampling": "monte-carlo"}, "runs": {"count": 100}})

    assert "design.sampling" in cluster.quorra("up", cluster.study_file, check=False).stderr
