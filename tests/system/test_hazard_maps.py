"""A weighted study's maps are those that NumPy makes of its values and rates, for every reader."""

import subprocess
import sys

import numpy as np
import pytest
from osgeo import gdal

import quorra
from quorra import _fetching
from support.cluster import TIMEOUT_S, Cluster, MakeCluster
from support.exports import export
from support.given_values import ONE_RANK, WAITING_ECHO, csv, saved, send_runs
from support.hazard import DEPTH, RATES, RUNS, VALUES, check_maps, hazard_study, level, percentile
from support.open_bugs import is_open


@pytest.mark.parametrize("precision", ["float32", "float64"])
def test_maps_are_exact_while_it_runs_after_a_kill_and_once_it_has_stopped(
    make_cluster: MakeCluster, precision: str
) -> None:
    server = {"ranks": 3, "checkpoint_log_ratio": 0.1}
    fields = {"depth": {**DEPTH, "precision": precision}}
    cluster = hazard_study(make_cluster, server=server, fields=fields).up()
    failed = np.argsort(RATES["today"])[75]
    runs = np.delete(np.arange(RUNS), failed)
    send_runs(cluster, VALUES, runs[:50])
    early = quorra.open(cluster.dir, patience=TIMEOUT_S)
    cluster.kill(cluster.nodes("rank")[0]["name"])
    check_maps(early)
    cluster.kill(cluster.leader()["name"])
    send_runs(cluster, VALUES, runs[50:])
    cluster.quorra("cancel", failed)

    live = quorra.open(cluster.dir, patience=TIMEOUT_S)
    check_maps(live)
    at_100 = live.sel(weights="today", return_period=100)
    assert 0 < (at_100.depth_level_upper - at_100.depth_level).max() < np.inf
    unread = quorra.open(cluster.dir)
    cluster.quorra("export", "--exceed", "0.5")
    cluster.down()
    check_maps(unread)
    stopped = quorra.open(cluster.dir)
    check_maps(stopped)
    assert set(stopped.variables) == set(live.variables)
    for name, variable in live.variables.items():
        assert variable.dims == stopped[name].dims
        assert variable.attrs.items() <= stopped[name].attrs.items()
    for name in ("warning", "weights_statement", "weights_digest"):
        assert live.attrs[name] == stopped.attrs[name]
    curve = quorra.hazard_curve(stopped, "depth", cell=250, step=1, weights="today")
    reached = [RATES["today"][runs][VALUES[runs, 1, 250] >= x].sum() for x in curve.level.values]
    np.testing.assert_allclose(curve.to_dataframe().rate, reached)
    np.testing.assert_allclose(curve.rate_upper, reached + RATES["today"][failed])
    with pytest.raises(quorra.QuorraError, match="give one step= and one weights="):
        quorra.hazard_curve(stopped, "depth", cell=250)


def test_no_reader_is_given_a_map_of_earlier_weights(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = hazard_study(make_cluster).up()
    send_runs(cluster, VALUES)
    cluster.quorra("export")
    before = quorra.open(cluster.dir)
    rates = {name: column[::-1] for name, column in RATES.items()}
    (cluster.home / "rates.csv").write_text(csv({"run": range(RUNS), **rates}))
    cluster.up()
    (cluster.home / "rates.csv").unlink()

    for bulk_bytes in (_fetching._BULK_BYTES, 0):  # through the leader, and from the ranks
        monkeypatch.setattr(_fetching, "_BULK_BYTES", bulk_bytes)
        with pytest.raises(quorra.Expired, match="weights have been changed"):
            before.depth_level.load()
        now = quorra.open(cluster.dir).depth_level.sel(weights="wetter", return_period=10)
        np.testing.assert_array_equal(now, level(VALUES, rates["wetter"], 10))
    raster = gdal.Open(export(cluster, "a.tif", "--step=1", "--map=depth_wetter_rp100_level"))
    right = level(VALUES, rates["wetter"], 100)[1].reshape(20, 30)[::-1]
    np.testing.assert_array_equal(raster.ReadAsArray(), right)
    assert "annual rates" in raster.GetMetadata()["weights_statement"]
    assert raster.GetMetadata()["missing_rate_wetter"] == "0"
    cluster.down()
    check_maps(quorra.open(cluster.dir), rates)
    with pytest.raises(quorra.Expired, match="other weights"):
        before.depth_level.load()


def test_a_counted_run_cannot_be_cancelled_but_can_be_withdrawn(make_cluster: MakeCluster) -> None:
    peak = {"derive": "peak", "from": "depth", "keep_values": True, "moments": True}
    cluster = make_cluster(
        {"cells": 600, "steps": 2, "fields": {"depth": {"units": "m"}, "peak": peak}}
    ).up()
    values = VALUES[:20].copy()
    values[7] = 1e30
    send_runs(cluster, values)
    refusal = cluster.quorra("cancel", 7, check=False)
    assert refusal.returncode != 0 and "withdrawn = [7]" in refusal.stderr

    cluster.revise({"weights": {"withdrawn": [7]}})
    assert "depth still include" in cluster.quorra("up", cluster.study_file).stderr
    cluster.quorra("export")

    good = np.delete(values, 7, axis=0).max(axis=1)
    for maps in (quorra.open(cluster.dir), saved(cluster)):
        assert maps.run.size == 20 and maps.withdrawn_run.values.tolist() == [7]
        np.testing.assert_array_equal(maps.run_weight, maps.run != 7)
        right = [percentile(good, np.ones(19), p) for p in maps.percentile.values]
        np.testing.assert_array_equal(maps.peak, right)
        np.testing.assert_allclose(maps.peak_mean, good.mean(axis=0), rtol=1e-6, atol=1e-15)
        assert maps.peak_max.max() < 100 < maps.depth_max.max()
        assert "depth still include" in maps.weights_statement


def test_the_design_tables_rates_may_change_under_a_launcher(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(
        {
            "return_periods": [10],
            "design": {"table": "events.csv"},
            "weights": {"columns": ["rate"]},
            "fields": {"depth": {"keep_values": True}},
            "runs": {"count": 3, "concurrency": 1},
        }
    )
    cluster.revise({"runs": {"command": [sys.executable, "solver.py", "{inflow}"]}})
    (wait := cluster.home.with_name("wait")).touch()  # outside the project, since it is no input
    (cluster.home / "solver.py").write_text(WAITING_ECHO.replace("__file__", repr(str(wait))))
    events = cluster.home / "events.csv"
    events.write_text(csv({"inflow": [1, 2, 3], "rate": [0.5, 0.1, 0.01]}))
    running = cluster.start_run()
    cluster.wait_for(lambda status: status.get("runs", {}).get("running"), "a run")
    events.write_text(csv({"inflow": [1, 2, 3], "rate": [0.5, 0.1, 0.1]}))
    cluster.quorra("concurrency", 2)
    cluster.quorra("reweight", cluster.study_file)
    assert cluster.status()["settings"]["concurrency"] == 2
    other = cluster.home / "other.toml"
    other.write_text(cluster.study_file.read_text().replace("solver.py", "another.py"))
    assert "more than the weights" in cluster.quorra("reweight", other, check=False).stderr
    wait.unlink()
    assert running.wait(TIMEOUT_S) == 0
    assert "0 resubmitted" in (cluster.dir / "report.txt").read_text()
    assert (saved(cluster).depth_level == 3).all()

    events.write_text(csv({"inflow": [1, 2, 3], "rate": [0.5, 0.01, 0.01]}))
    cluster.run()
    assert (saved(cluster).depth_level == 1).all() and saved(cluster).missing_rate == 0
    events.write_text(csv({"inflow": [1, 2, 4], "rate": [0.5, 0.01, 0.01]}))
    assert "changes the parameters of run 2" in cluster.run(check=False).stderr


def test_no_solver_is_given_a_column_that_may_change(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(
        {
            "design": {"table": "events.csv"},
            "weights": {"columns": ["rate"]},
            "fields": {"depth": {"keep_values": True}},
            "runs": {"count": 2},
        }
    )
    (cluster.home / "events.csv").write_text(csv({"inflow": [1, 2], "rate": [0.5, 0.1]}))
    with quorra.attach(np.arange(1000), dir=cluster.up().dir, run=1) as run:
        assert run.parameters == {"inflow": 2}
        for step in range(4):
            run.send("depth", step, np.zeros(1000))
    cluster.down()
    (cluster.home / "deck").write_text("{inflow} {rate}\n")
    cluster.revise({"runs": {"command": ["false"], "templates": ["deck"]}})
    assert "a template uses {rate}" in cluster.run(check=False).stderr


@is_open("only the scripts of launched solvers are searched for the table's name")
def test_an_edit_of_a_rate_that_a_solver_started_by_hand_has_used_is_refused(
    make_cluster: MakeCluster,
) -> None:
    table = {"design": {"table": "events.csv"}, "weights": {"columns": ["rate"]}}
    kept = {"fields": {"depth": {"keep_values": True}}, "runs": {"count": 2}, "steps": 1}
    cluster = make_cluster({**table, **kept})
    (events := cluster.home / "events.csv").write_text(csv({"inflow": [1, 2], "rate": [0.5, 0.1]}))
    with quorra.attach(np.arange(1000), dir=cluster.up().dir, run=0) as run:
        run.send("depth", 0, np.full(1000, np.loadtxt(events, delimiter=",", skiprows=1)[0, 1]))
    events.write_text(csv({"inflow": [1, 2], "rate": [0.7, 0.2]}))
    cluster.quorra("reweight", cluster.study_file, check=False)
    with quorra.open(cluster.dir) as maps:
        assert (maps.depth_max == 0.5).all() and maps.run_weight.values.tolist() == [0.5]


SENDS_ITS_RATE = """
import glob, os, sys, numpy, quorra
rates = numpy.loadtxt(glob.glob(sys.path[0] + "/*.csv")[0], delimiter=",", skiprows=1)[:, 1]
with quorra.attach([0]) as run:
    run.send("depth", 0, [rates[int(os.environ["QUORRA_RUN"])]])
"""


def with_rates_revised_after(solver: str, make_cluster: MakeCluster) -> Cluster:
    command = [sys.executable, "solver.py", "{inflow}"]
    table = {"design": {"table": "events.csv"}, "weights": {"columns": ["rate"]}}
    kept = {"fields": {"depth": {"keep_values": True}}, "cells": 1, "steps": 1}
    runs = {"count": 2, "max_attempts": 1, "command": command}
    cluster = make_cluster({**table, **kept, **ONE_RANK, "runs": runs})
    (cluster.home / "solver.py").write_text(solver)
    (events := cluster.home / "events.csv").write_text(csv({"inflow": [1, 2], "rate": [0.5, 0.1]}))
    cluster.run()
    events.write_text(csv({"inflow": [1, 2], "rate": [0.7, 0.2]}))
    return cluster


def test_a_launched_solver_that_opens_the_table_finds_its_rate(make_cluster: MakeCluster) -> None:
    assert saved(with_rates_revised_after(SENDS_ITS_RATE, make_cluster)).depth_max.item() == 0.5


@pytest.mark.parametrize("command", ["reweight", "run", "up"])
def test_an_edit_of_a_rate_that_a_launched_solver_may_have_used_is_refused(
    make_cluster: MakeCluster, command: str
) -> None:
    cluster = with_rates_revised_after(SENDS_ITS_RATE, make_cluster)
    refused = cluster.quorra(command, cluster.study_file, check=False)
    assert refused.returncode == 2 and "--same-model" in refused.stderr
    maps = saved(cluster)
    assert maps.depth_max.item() == 0.5 and sorted(maps.run_weight.values) == [0.1, 0.5]


def test_a_solvers_own_rate_may_not_change_if_the_weights_are_in_a_copy(
    make_cluster: MakeCluster,
) -> None:
    weights = {"table": "rates.csv", "columns": ["rate"]}
    kept = {"fields": {"depth": {"keep_values": True}}, "runs": {"count": 2}, "steps": 1}
    cluster = make_cluster({"design": {"table": "events.csv"}, "weights": weights, **kept})
    for name in "events.csv", "rates.csv":
        (cluster.home / name).write_text(csv({"inflow": [1, 2], "rate": [0.5, 0.1]}))
    send_runs(cluster.up(), np.ones((2, 1000)))
    (cluster.home / "events.csv").write_text(csv({"inflow": [1, 2], "rate": [0.7, 0.2]}))
    assert cluster.quorra("reweight", cluster.study_file, check=False).returncode == 2


def test_a_rate_that_a_launched_solver_passes_over_may_change(make_cluster: MakeCluster) -> None:
    cluster = with_rates_revised_after(SENDS_ITS_RATE.replace("[:, 1]", "[:, 0]"), make_cluster)
    cluster.quorra("reweight", cluster.study_file, "--same-model")
    assert sorted(saved(cluster).run_weight.values) == [0.2, 0.7]


PRINTS_ITS_INFLOW = """
#include <fstream>
#include <iostream>
int main() {
  std::string names; double rate = 0, inflow = 0; char comma;
  std::ifstream("events.csv") >> names >> rate >> comma >> inflow;
  std::cout << inflow;
}
"""
SENDS_WHAT_IT_READS = """
import quorra
with quorra.attach([0]) as run:
    run.send("depth", 0, [float(input())])
"""


def test_a_stream_reads_past_a_column_of_weights(make_cluster: MakeCluster) -> None:
    table = {"design": {"table": "events.csv"}, "weights": {"columns": ["rate"]}}
    kept = {"fields": {"depth": {"keep_values": True}}, "cells": 1, "steps": 1}
    command = ["sh", "-c", f"./reader events.csv | {sys.executable} solver.py {{inflow}}"]
    cluster = make_cluster({**table, **kept, **ONE_RANK, "runs": {"count": 1, "command": command}})
    compiler = ["c++", "-x", "c++", "-", "-o", str(cluster.home / "reader")]
    subprocess.run(compiler, input=PRINTS_ITS_INFLOW, text=True, check=True)
    (cluster.home / "solver.py").write_text(SENDS_WHAT_IT_READS)
    (cluster.home / "events.csv").write_text("rate,inflow\n0.5,7\n")
    cluster.run()
    assert saved(cluster).depth_max.item() == 7


SENDS_THE_SECOND_COLUMN = """
import sys, quorra
row = open("events.csv").readlines()[1].split(sys.argv[1]) + ["0"]  # as awk would
with quorra.attach([0]) as run:
    run.send("depth", 0, [float(row[1])])
"""


@pytest.mark.parametrize(
    "separator, text",
    [(";", "event;inflow;rate\na;7;0.5\n"), (",", ",inflow,tide,rate\n0,7,2,0.5\n")],
    ids=["semicolons", "index"],
)
def test_a_launched_solver_finds_its_inputs_where_they_were_saved(
    make_cluster: MakeCluster, separator: str, text: str
) -> None:
    table = {"design": {"table": "events.csv"}, "weights": {"columns": ["rate"]}}
    kept = {"fields": {"depth": {"keep_values": True}}, "cells": 1, "steps": 1}
    runs = {
        "count": 1,
        "command": [sys.executable, "solver.py", separator],
        "links": ["events.csv"],
    }
    cluster = make_cluster({**table, **kept, **ONE_RANK, "runs": runs})
    (cluster.home / "solver.py").write_text(SENDS_THE_SECOND_COLUMN)
    (cluster.home / "events.csv").write_text(text)
    cluster.run()
    assert set(saved(cluster).depth.values.flat) == {7}


def test_a_stopped_study_is_reweighted_with_its_maps_file(make_cluster: MakeCluster) -> None:
    cluster = hazard_study(make_cluster).up()
    send_runs(cluster, VALUES, range(20))
    rates = {name: 2 * column for name, column in RATES.items()}
    assert "quorra reweight" not in cluster.quorra("export").stderr
    (cluster.home / "rates.csv").write_text(csv(rates))
    assert "quorra reweight" in cluster.quorra("export").stderr
    cluster.down()

    cluster.quorra("reweight", cluster.study_file)

    check_maps(saved(cluster), rates)
    assert not cluster.processes()


def test_a_gis_file_does_not_pass_off_missing_runs_as_dry_ground(make_cluster: MakeCluster) -> None:
    cluster = hazard_study(make_cluster).up()
    outline = ["export", str(cluster.home / "a.gpkg"), "--above=0.1", "--map"]
    send_runs(cluster, VALUES, range(RUNS - 1))
    assert "too mild" in cluster.quorra(*outline, "depth_today_rp100_level").stderr
    send_runs(cluster, VALUES, [RUNS - 1])
    assert "too mild" not in cluster.quorra(*outline, "depth_today_rp100_level").stderr
    unknown = cluster.quorra(*outline, "depth_today_rp0.01_level", check=False)
    assert unknown.returncode == 2 and "has no values" in unknown.stderr
