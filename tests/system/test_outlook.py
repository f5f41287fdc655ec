"""A study's first runs, or a pilot's, tell its disk and whether its errors suit its values."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from os.path import getmtime
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import QUORRA, Cluster, MakeCluster, wait_until
from support.given_values import give_solver, send_runs
from support.mounts import Mount, fill, kept_full, needs_mounts
from support.synthetic import Array

STEPS, CELLS = 8, 6000


def floods(runs: int) -> Array:
    """A third of the cells are dry. Elsewhere p5 and p95 are 1.6 m apart."""
    values = 3 + 0.5 * np.random.default_rng(5).normal(size=(runs, 1, CELLS)) + np.zeros((STEPS, 1))
    return np.where(np.arange(CELLS) < CELLS // 3, 0, values).astype("f4")


def study(runs: int, error: float, **more: Any) -> dict[str, Any]:
    fields = {"depth": {"absolute_error": error}}
    return {"cells": CELLS, "steps": STEPS, "fields": fields, "runs": {"count": runs}, **more}


def words(text: str) -> str:
    return " ".join(text.split())


def plan(cluster: Cluster, *options: Any) -> "subprocess.CompletedProcess[str]":
    command = [QUORRA, "plan", cluster.study_file, *options]
    return subprocess.run(command, capture_output=True, text=True)


def test_a_pilot_sizes_the_runs_and_the_histograms(make_cluster: MakeCluster) -> None:
    values = floods(300)
    pilot = make_cluster(study(30, 0.01))
    whole = make_cluster(study(300, 0.01, server={"checkpoint_log_ratio": 0.25}))
    pilot.up()
    assert "has no runs to show" in plan(whole, "--pilot", pilot.dir).stderr
    send_runs(pilot, values, range(30))
    live = json.loads(plan(whole, "--pilot", pilot.dir, "--json").stdout)
    give_solver(pilot, values[:30])
    assert "warning" not in pilot.run("--same-model").stdout
    pilot.down()
    planned = json.loads(plan(whole, "--pilot", pilot.dir, "--json").stdout)
    assert "depth (30 runs, ever wet in 6" in planned["assumptions"]
    assert planned["warnings"] == [] and "guess" not in planned["assumptions"]
    assert planned["rank_histogram_bytes"] == live["rank_histogram_bytes"]

    send_runs(whole.up(), values)
    logged = sum(rank["stats"]["code_bytes"] for rank in whole.nodes("rank"))
    assert live["run_sent_bytes"] == pytest.approx(logged / 300, rel=0.1)

    whole.down()
    files = sorted(whole.dir.glob("nodes/rank-0/**/shard-*[0-9].checkpoint"), key=getmtime)
    newest = {file.name.split("-")[1]: file.stat().st_size for file in files}  # of each shard
    assert 2 * planned["rank_histogram_bytes"] == pytest.approx(sum(newest.values()), rel=0.25)

    whole.revise({"fields": {"depth": {"absolute_error": 1e-5}}})
    assert "far finer than" in words(plan(whole, "--pilot", pilot.dir).stdout)
    whole.study_file.write_text(whole.study_file.read_text().replace("depth", "level"))
    assert "none of this study's fields" in plan(whole, "--pilot", pilot.dir).stderr


def test_a_poor_error_is_named_with_its_remedy_while_the_study_runs(
    make_cluster: MakeCluster,
) -> None:
    fields = {
        "depth": {"absolute_error": 0.01},
        "fine": {"expression": "depth", "units": "m", "absolute_error": 1e-5},
        "coarse": {"expression": "depth", "units": "m", "absolute_error": 5},
    }
    cluster = make_cluster(study(24, 0.01) | {"fields": fields})
    give_solver(cluster, floods(24))
    solver = cluster.study["runs"]["command"]
    held = 'while [ "$QUORRA_RUN" = 0 ] && [ ! -e "$0" ]; do sleep 0.1; done; exec "$@"'
    cluster.revise({"runs": {"command": ["sh", "-c", held, str(cluster.dir / "go"), *solver]}})
    run, log = cluster.start_run(), cluster.home / "run.log"
    wait_until(lambda: "coarser" in log.read_text(), "the run's own warning", 20)
    said = [log.read_text(), cluster.quorra("status").stdout]
    (cluster.dir / "go").touch()
    assert run.wait() == 0
    for text in map(words, [*said, (cluster.dir / "report.txt").read_text()]):
        assert text.count("warning: The") == 2
        assert "of fine, 1e-05 m, is far finer" in text and "absolute_error = 0.005." in text
        assert "of coarse, 5 m, is coarser" in text and "absolute_error = 0.2 or less" in text


@needs_mounts
def test_a_disk_that_will_fill_is_foreseen_and_a_full_one_loses_nothing(
    make_cluster: MakeCluster, mount: Mount, tmp_path: Path
) -> None:
    values, disk = floods(120), mount(tmp_path / "disk", 600e6)
    cluster = make_cluster(study(4000, 0.001, server={"checkpoint_log_ratio": 0.25}))
    send_runs(cluster.up("--data-dir", disk), values, range(20))
    status = cluster.quorra("status").stdout
    assert " by run 4000, of " in status and "will fill" not in status
    filler = fill(disk, but=40e6)
    wait_until(lambda: "will fill" in words(cluster.quorra("status").stdout), "the warning")
    filler.unlink()

    send_runs(cluster, values, range(20, 50))  # compactions are due from 32 runs on
    with ThreadPoolExecutor() as pool:
        with kept_full(disk):
            sending = pool.submit(send_runs, cluster, values, range(50, 120))
            cluster.wait_for(lambda status: "room" in status["waiting_for"], "the study to wait")
            cluster.kill("rank-0")
            assert not sending.done()
        sending.result()
    cluster.kill_everything()
    maps = quorra.open(cluster.up("--data-dir", disk).dir)
    assert maps.run.values.tolist() == list(range(120))
    exact = np.quantile(values, maps.percentile / 100, axis=0, method="inverted_cdf")
    assert abs(maps.depth.values - exact).max() <= 0.001
