"""docs/guide/long-runs.md: a run that is over its solver's memory is kept on its disk."""

import multiprocessing
import os
import signal
from pathlib import Path

import numpy as np
import pytest

import quorra
from support.cluster import MakeCluster
from support.reference import Array
from support.solvers import assert_maps_hold_exactly, attempts_at


@pytest.mark.parametrize("cells, steps", [(200_000, 6), (100, 300)])
def test_a_spilled_run_survives_the_death_of_every_server(
    make_cluster: MakeCluster, cells: int, steps: int
) -> None:
    def values(run: int, field: str, step: int) -> Array:
        """Every second step is mostly dry, and so is kept in the sparse form."""
        drawn = np.random.default_rng(step).random(cells, np.float32)
        return np.where(drawn > 0.9 * (step % 2), drawn, 0).astype(float)

    cluster = make_cluster({"cells": cells, "steps": steps}).up()
    with quorra.attach(np.arange(cells), dir=cluster.dir, run=0, memory=9 * cells) as run:
        for step in range(steps):
            run.send("depth", step, values(0, "depth", step))
            if step == steps // 2:
                cluster.kill_everything()
        cluster.up()
    assert len(attempts_at(cluster, 0)) == 1
    assert_maps_hold_exactly(cluster, [0], values)


def test_a_run_without_a_disk_says_so_and_still_counts(
    make_cluster: MakeCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capfd: pytest.CaptureFixture[str],
) -> None:
    monkeypatch.setenv("QUORRA_SPILL_DIR", str(tmp_path / "missing"))
    cluster, cells = make_cluster().up(), np.arange(1000)
    with quorra.attach(cells, dir=cluster.dir, run=0, memory=1) as run:
        for step in range(4):
            run.send("depth", step, cells + step)
    assert "has no disk to spill to: cannot write in" in capfd.readouterr().err
    assert_maps_hold_exactly(cluster, [0], lambda run, field, step: cells + float(step))


def test_a_forked_worker_does_not_keep_a_finished_runs_spill_on_disk(
    make_cluster: MakeCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("QUORRA_SPILL_DIR", str(tmp_path))
    cluster, cells = make_cluster().up(), np.arange(1000)
    worker = multiprocessing.get_context("fork").Process(target=signal.pause, daemon=True)
    with quorra.attach(cells, dir=cluster.dir, run=0, memory=1) as run:
        links = [link for link in Path("/proc/self/fd").iterdir() if link.is_file()]
        numbers = [link.name for link in links if "quorra-spill" in os.readlink(link)]
        worker.start()
        for step in range(4):
            run.send("depth", step, cells + step)
    spills = [os.stat(f"/proc/{worker.pid}/fd/{number}") for number in numbers]
    worker.kill()
    worker.join()
    assert {(it.st_blocks, it.st_nlink, it.st_mode & 0o777) for it in spills} == {(0, 0, 0o600)}
