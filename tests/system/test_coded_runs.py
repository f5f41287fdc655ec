"""A solver keeps only the codes of a field with `absolute_error`, in memory, spills and saves."""

import os
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import Cluster, MakeCluster
from support.reference import Array
from support.solvers import attempts_at, mpirun

CELLS, STEPS, ERROR = 60_000, 20, 0.01
FLOATS = 4 * CELLS * STEPS


def depth(step: int) -> Array:
    """A rough bed under rising water. The first two steps and the last cells are dry."""
    bed = np.random.default_rng(0).random(CELLS) * 4
    wet = (np.arange(CELLS) < 0.6 * CELLS) & (step > 1)
    return np.where(wet, bed + 0.03 * step, 0).astype(np.float32).astype(float)


def study(**fields: Any) -> dict[str, Any]:
    return {"cells": CELLS, "steps": STEPS, "fields": {"depth": {"absolute_error": ERROR}} | fields}


def assert_holds(cluster: Cluster, field: str, right: Any) -> None:
    """The study has one run, so each percentile is that run's value."""
    found = quorra.open(cluster.dir)[field].values[0].reshape(np.shape(right))
    assert abs(found - right).max() <= ERROR
    np.testing.assert_array_equal(found == 0, np.equal(right, 0))


def spilled_bytes() -> int:
    links = [link for link in Path("/proc/self/fd").iterdir() if link.is_file()]
    return sum(link.stat().st_size for link in links if "quorra-spill" in os.readlink(link))


@pytest.mark.parametrize("memory, has_disk", [(FLOATS // 8, True), (FLOATS // 8, False), (1, True)])
def test_codes_are_spilled_only_if_they_do_not_fit_and_can_always_be_sent_again(
    make_cluster: MakeCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capfd: pytest.CaptureFixture[str],
    memory: int,
    has_disk: bool,
) -> None:
    monkeypatch.setenv("QUORRA_SPILL_DIR", str(tmp_path if has_disk else tmp_path / "missing"))
    cluster = make_cluster(study()).up()
    with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=0, memory=memory) as run:
        for step in range(STEPS):
            run.send("depth", step, depth(step))
        assert 0 < spilled_bytes() < FLOATS // 8 if memory == 1 else spilled_bytes() == 0
        cluster.kill_everything()
        cluster.up()
    assert "spill" not in capfd.readouterr().err
    assert len(attempts_at(cluster, 0)) == 1
    assert_holds(cluster, "depth", [depth(step) for step in range(STEPS)])


def test_codes_that_do_not_fit_and_have_no_disk_are_sent_as_they_come_by_a_free_attempt(
    make_cluster: MakeCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capfd: pytest.CaptureFixture[str],
) -> None:
    monkeypatch.setenv("QUORRA_SPILL_DIR", str(tmp_path / "missing"))
    cluster = make_cluster(study() | {"runs": {"max_attempts": 1}}).up()
    sent = []

    def play() -> None:
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=0, memory=100_000) as run:
            for step in range(STEPS):
                run.send("depth", step, depth(step))
                sent.append(step)

    with pytest.raises(quorra.QuorraError, match="outgrown runs.client_memory"):
        play()
    assert len(sent) < STEPS / 2
    play()
    assert "stays in memory" not in capfd.readouterr().err
    assert_holds(cluster, "depth", [depth(step) for step in range(STEPS)])


def test_they_stay_in_memory_if_the_next_attempt_cannot_be_told_and_the_log_says_so(
    make_cluster: MakeCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capfd: pytest.CaptureFixture[str],
) -> None:
    monkeypatch.setenv("QUORRA_SPILL_DIR", str(tmp_path / "missing"))
    cluster = make_cluster(study()).up()
    with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=0, memory=1) as run:
        (cluster.dir / "logs" / "codes-exceeded-1-bytes-on-1-ranks" / "in-the-way").mkdir(
            parents=True
        )
        for step in range(STEPS):
            run.send("depth", step, depth(step))
    assert "Set QUORRA_SPILL_DIR. The rest of this run stays in memory" in capfd.readouterr().err
    assert_holds(cluster, "depth", [depth(step) for step in range(STEPS)])


SCATTERED = """
import sys, numpy as np, quorra
from mpi4py import MPI
comm, depths = MPI.COMM_WORLD, np.load(sys.argv[1])
cells = np.arange(comm.rank, depths.shape[1], comm.size)
with quorra.attach(cells, comm=comm, run=0, memory=1) as run:
    for step, values in enumerate(depths):
        run.send("depth", step, values[cells])
"""


def test_ranks_with_scattered_cells_code_their_blocks_after_the_shuffle(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster, right = make_cluster(study()).up(), [depth(step) for step in range(STEPS)]
    np.save(saved := tmp_path / "depths.npy", right)
    mpirun(cluster, 4, sys.executable, "-c", SCATTERED, saved, QUORRA_SPILL_DIR=str(tmp_path))
    assert_holds(cluster, "depth", right)


@pytest.mark.parametrize("memory", [1, 10 * FLOATS])
def test_a_short_run_is_resumed_in_mid_chain_with_the_fields_that_are_made_from_it(
    make_cluster: MakeCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, memory: int
) -> None:
    monkeypatch.setenv("QUORRA_SPILL_DIR", str(tmp_path))
    fields = {
        "depth": {"absolute_error": ERROR, "after_end": "last", "missing": 0},
        "twice": {"expression": "2 * depth", "absolute_error": ERROR, "precision": "float64"},
        "half": {"expression": "depth / 2"},
        "peak": {"derive": "peak", "from": "depth"},
    }
    cluster, saves, last = make_cluster(study(**fields)).up(), tmp_path / "saves", 13
    for steps in (range(5), range(5, last + 1)):
        run = quorra.attach(np.arange(CELLS), dir=cluster.dir, run=0, memory=memory)
        assert run.resume(folder=saves) == (steps.start or None)
        run.ends_at("depth", last)
        for step in steps:
            run.send("depth", step, np.where(depth(step) > 0, depth(step), np.nan))
        if steps.start == 0:
            run.save(steps.stop)
            run.abandon("its job is over")
    run.finish()
    right = np.array([depth(min(step, last)) for step in range(STEPS)])
    for field, values in dict(depth=right, twice=2 * right, half=right / 2, peak=right[-1]).items():
        assert_holds(cluster, field, values)
