"""Fields that keep every run's values."""

import json
import shutil
import subprocess
import sys

import numpy as np
import pytest
import xarray

import quorra
from support.cluster import QUORRA, ROOT
from support.studies import ENSEMBLE, synthetic_study
from support.viewer import Viewer

FIELDS = {
    "depth": {"keep_values": True},
    "peak": {"derive": "peak", "from": "depth", "keep_values": True},
    "low": {"derive": "lowest", "from": "depth"},
}


def sent(runs) -> np.ndarray:
    steps, cells = (index.ravel() for index in np.indices((ENSEMBLE.steps, ENSEMBLE.cells)))
    values = ENSEMBLE.values([int(run) for run in runs], cells, steps)
    return values.reshape(len(runs), ENSEMBLE.steps, ENSEMBLE.cells)


def check_values(maps: xarray.Dataset, runs: int) -> None:
    assert maps.depth_values.dims == ("run", "step", "cell") and maps.sizes["run"] == runs
    assert maps.peak_values.dims == ("run", "cell") and "low_values" not in maps
    expected = sent(maps.run.values)
    np.testing.assert_allclose(maps.depth_values, expected, rtol=2**-23)
    np.testing.assert_array_equal(maps.peak_values, maps.depth_values.max("step"))
    np.testing.assert_array_equal(maps.depth_values.max("run"), maps.depth_max)


def test_the_values_outlive_dead_runs_a_lost_disk_and_a_restore(make_cluster):
    crashes = ("--fault=die", "--fault-at=halfway", "--fault-share=0.2")
    changes = {"fields": FIELDS, "server": {"ranks": 3, "checkpoint_log_ratio": 0.1}}
    cluster = make_cluster(synthetic_study(60, *crashes, changes=changes))
    running = cluster.start_run()
    cluster.wait_for_committed(20)
    with cluster.held_down("rank-1") as data:
        shutil.rmtree(data)
    assert running.wait() == 0
    with xarray.open_dataset(cluster.dir / "maps.nc") as maps:
        check_values(maps, 60)
        saved = maps.depth_values.load()

    copy = make_cluster(cluster.study)
    shutil.copytree(cluster.dir, copy.dir)
    copy.quorra("restore")
    live = quorra.open(copy.up().dir)

    some = {"run": [41, 2, 3], "step": [3, 1], "cell": slice(5, 900, 7)}
    xarray.testing.assert_identical(live.depth_values.isel(some), saved.isel(some))
    xarray.testing.assert_identical(live.depth_values, saved)
    copy.quorra("export", copy.home / "small.nc", "--without-values")
    with xarray.open_dataset(copy.home / "small.nc") as small:
        assert "peak" in small and "peak_values" not in small


def test_an_old_epoch_has_its_own_runs_and_a_time_that_never_comes_is_infinite(make_cluster):
    wet = {"derive": "arrival_time", "from": "depth", "above": 0.5, "keep_values": True}
    changes = {"cells": 3, "steps": 2, "time": {"step": 2}, "fields": {"depth": {}, "wet": wet}}
    cluster = make_cluster(changes).up()
    cluster.quorra("export")  # with no runs
    datasets = []
    for run in (7, 4):
        with quorra.attach(np.arange(3), dir=cluster.dir, run=run) as attempt:
            attempt.send("depth", 0, np.array([1, 0, 0]))
            attempt.send("depth", 1, np.array([1, run == 7, 0]))
        datasets.append(quorra.open(cluster.dir))

    assert datasets[0].wet_values.values.tolist() == [[0, 2, np.inf]]
    assert datasets[1].wet_values.sel(run=4).values.tolist() == [0, np.inf, np.inf]
    api = Viewer(cluster)
    for target, status in (("depth", 404), ("wet?runs=0:3", 400), ("wet?runs=2", 400)):
        assert api.request(f"/v1/values/{target}")[0] == status


@pytest.mark.parametrize(
    "fields, runs, words",
    [
        ({"depth": {}, "peak": FIELDS["peak"]}, 4000, "128 GB in each replica"),
        ({"depth": FIELDS["depth"]}, 3, "11.5 GB in each replica"),
        ({"depth": FIELDS["depth"] | {"wet_share": 0.05}}, 4000, "768 GB in each replica"),
    ],
)
def test_the_plan_says_what_is_stored_by_the_wet_share(make_cluster, fields, runs, words):
    size = {"cells": 8_000_000, "steps": 120, "runs": {"count": runs}, "server": {"ranks": 48}}
    cluster = make_cluster({**size, "fields": fields})

    plan = subprocess.run([QUORRA, "plan", cluster.study_file], capture_output=True, text=True)

    assert words in " ".join((plan.stdout + plan.stderr).split())
    assert plan.returncode == 0 and "never stored" not in plan.stdout
    assert "only a full disk will stop it" in plan.stderr


def test_a_spent_budget_stops_the_study_until_it_is_raised_to_the_plans(make_cluster):
    changes = {"fields": FIELDS, "server": {"kept_disk": "100 kB"}}
    cluster = make_cluster(synthetic_study(60, changes=changes))
    running = cluster.start_run()
    status = cluster.wait_for(lambda s: "server.kept_disk" in s["waiting_for"], "a spent budget")
    assert status["committed"] < 40
    waiting = quorra.open(cluster.dir)
    check_values(waiting, waiting.sizes["run"])
    cluster.down()
    running.wait()

    plan = json.loads(subprocess.check_output([QUORRA, "plan", cluster.study_file, "--json"]))
    cluster.revise({"server": {"kept_disk": plan["rank_kept_disk_bytes"]}})

    assert "kept_disk" not in cluster.run().stderr
    check_values(quorra.open(cluster.dir), 60)


def test_a_large_dry_study_starts_and_only_a_named_export_has_its_values(make_cluster):
    fields = {"depth": {"keep_values": True, "wet_share": 0.001}}
    size: dict = {"cells": 30_000, "steps": 1, "runs": {"count": 100_000}}
    cluster = make_cluster({**size, "fields": fields}).up()
    for file, has_values in ((cluster.dir / "maps.nc", False), (cluster.home / "all.nc", True)):
        cluster.quorra("export", file)
        with xarray.open_dataset(file) as maps:
            assert ("depth_values" in maps) == has_values


def test_the_example_finds_what_drives_the_peak(make_cluster):
    parameters: dict = {
        "inflow": {"distribution": "extreme-value", "location": 400, "scale": 100},
        "roughness": {"distribution": "lognormal", "median": 0.02, "sigma": 0.15},
    }
    fields = {"depth": {}, "peak": FIELDS["peak"]}
    changes: dict = {"cells": 16, "steps": 1, "fields": fields, "parameters": parameters}
    cluster = make_cluster({**changes, "runs": {"count": 64}}).up()
    for run in Viewer(cluster).json("/v1/runs")["runs"]:
        with quorra.attach(np.arange(16), dir=cluster.dir, run=run["run"]) as attempt:
            attempt.send("depth", 0, np.full(16, run["parameters"]["inflow"] / 100))

    command = [sys.executable, ROOT / "examples/tutorial/afterwards.py", cluster.dir, "3"]
    said = subprocess.check_output(command, env=cluster.environment, text=True)

    assert "inflow: 100.0% of the variance alone" in said and "roughness: 0.0%" in said
