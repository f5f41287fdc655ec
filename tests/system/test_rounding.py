"""docs/reference/accuracy.md: what a float32 field says about the doubles that were sent."""

import sys

import re

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import MakeCluster
from support.reference import PERCENTILES, Array, exact_quantiles
from support.solvers import mpirun
from support.viewer import Viewer

RUNS, CELLS = 80, 1000
ATOMS = {0: 0.0, 1: 0.1, 2: 101325.0, 3: 12.3456789}
# A few cells among many. All but the first fall within one float.
CLUSTERS = {500: (101325, 0.01), 501: (101325, 1e-4), 502: (101325.3, 1e-4), 503: (0.1, 1e-12)}


def pressures() -> Array:
    """[run, cell]"""
    noise = np.random.default_rng(3).standard_normal((RUNS, CELLS))
    sent = 1000 * noise
    sent[:, list(ATOMS)] = list(ATOMS.values())
    for cell, (centre, spread) in CLUSTERS.items():
        sent[:, cell] = centre + spread * noise[:, cell]
    return sent


def rank_errors(sent: Array, estimates: Array) -> Array:
    """Among the values as sent, each rounded to float32."""
    sent = sent.astype(np.float32)
    level = np.array(PERCENTILES)[:, None] / 100
    below, up_to = (sent[:, None] < estimates).mean(0), (sent[:, None] <= estimates).mean(0)
    return np.maximum(below - level, level - up_to)


def test_a_field_that_float32_cannot_resolve_is_reported(make_cluster: MakeCluster) -> None:
    fields = dict.fromkeys(["pressure", "fixed"], {"units": "Pa"})
    cluster = make_cluster({"steps": 1, "fields": fields, "runs": {"count": 300}}).up()
    sent = 101325 + 0.01 * np.random.default_rng(4).standard_normal((300, CELLS))
    for number, values in enumerate(sent):
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=number) as run:
            run.send("pressure", 0, values)
            run.send("fixed", 0, sent[0])
    maps = quorra.open(cluster.dir).load().isel(step=0)
    assert np.all(rank_errors(sent, maps.pressure.values) <= maps.pressure_rank_error + 1e-6)

    report = Viewer(cluster).json("/v1/accuracy")["fields"]
    for row in report["fixed"]["percentiles"]:
        assert (row["at_resolution"], row["bound"]) == (CELLS, {"worst": None, "mean": None})
    median = report["pressure"]["percentiles"][2]["at_resolution"]
    assert median > 0.9 * CELLS
    shown = cluster.quorra("status").stdout
    assert re.search(rf"pressure +50 .* {median} of {CELLS}\n", shown)
    assert re.search(rf"fixed +50 +- +- .* {CELLS} of {CELLS}\n", shown)
    for field in fields:
        assert re.search(rf'warning: .* of {field} .*seven digits.*precision = "float64"', shown)


def test_bounds_hold_for_values_that_float32_cannot_tell_apart(make_cluster: MakeCluster) -> None:
    fields = dict.fromkeys(["doubles", "floats", "widened", "at_last"], {"units": "Pa"})
    cluster = make_cluster({"steps": 1, "fields": fields, "runs": {"count": RUNS}}).up()
    sent = pressures()
    floats = sent.astype(np.float32)
    for number in range(RUNS):
        if number == RUNS - 1:
            earlier = quorra.open(cluster.dir)
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=number) as run:
            run.send("doubles", 0, sent[number])
            run.send("floats", 0, floats[number])
            run.send("widened", 0, floats[number].astype(float))
            run.send("at_last", 0, (sent if number == RUNS - 1 else floats)[number])
    xarray.testing.assert_equal(earlier.at_last_rank_error, earlier.floats_rank_error)
    cluster.kill_everything()
    cluster.up()

    maps = quorra.open(cluster.dir).load().isel(step=0)
    bounds = maps.doubles_rank_error.values
    assert np.all(rank_errors(sent, maps.doubles.values) <= bounds + 1e-6)
    exact = exact_quantiles(sent)
    assert np.all((maps.doubles_lower.values <= exact) & (exact <= maps.doubles_upper.values))
    assert not bounds[:, 0].any()
    np.testing.assert_allclose(bounds, maps.floats_rank_error, rtol=0, atol=1e-30)
    assert np.all(maps.doubles[:, list(ATOMS)] == floats[0, list(ATOMS)])
    assert np.all((maps.doubles_min == floats.min(0)) & (maps.doubles_max == floats.max(0)))

    # Where a solver computes in float32, runs that share a float really are equal.
    xarray.testing.assert_equal(maps.floats_rank_error, maps.widened_rank_error)
    assert not maps.floats_rank_error[:, 502].any() and maps.at_last_rank_error[:, 502].all()

    report = Viewer(cluster).json("/v1/accuracy")
    assert report["fields"]["doubles"]["unresolved_series"] == 1
    assert report["fields"]["floats"]["unresolved_series"] == 0
    apart = quorra.at_resolution(maps, "doubles").values
    assert apart[:, [1, 2, 3, 501, 502, 503]].all() and apart.any(axis=0).sum() <= 7
    assert not quorra.at_resolution(maps, "floats").any()
    for field in fields:
        masks, rows = quorra.at_resolution(maps, field), report["fields"][field]["percentiles"]
        for row, mask, bound in zip(rows, masks.values, maps[field + "_rank_error"].values):
            assert row["at_resolution"] == mask.sum()
            rest = {"worst": bound[~mask].max(), "mean": bound[~mask].mean()}
            assert row["bound"] == pytest.approx(rest, rel=1e-5)
    warned = [warning for warning in report["warnings"] if "seven digits" in warning]
    assert len(warned) == 2 and "of at_last" in warned[0] and "of doubles" in warned[1]
    cluster.quorra("export")
    with xarray.open_dataset(cluster.dir / "maps.nc") as saved:
        xarray.testing.assert_equal(saved.isel(step=0), maps)


def test_one_rank_that_rounds_is_enough(make_cluster: MakeCluster) -> None:
    solver = f"""
import numpy as np, quorra
from mpi4py.MPI import COMM_WORLD as comm
cells = np.arange(comm.rank, {CELLS}, comm.size)
with quorra.attach(cells, comm) as run:
    for step in range(run.steps):
        run.send("depth", step, np.where((cells == 2) & (step == 1), 1 / 3, 0.0))
"""
    cluster = make_cluster().up()
    for run in "01":
        mpirun(cluster, 3, sys.executable, "-c", solver, QUORRA_RUN=run)
    doubtful = quorra.open(cluster.dir).depth_rank_error.sel(percentile=50).values
    assert np.argwhere(doubtful).tolist() == [[1, 2]]
