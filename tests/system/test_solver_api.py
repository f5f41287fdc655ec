"""What a solver may do, and what it is told when it does something else."""

import ctypes
import json
import os
import re
import signal
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import quorra
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, wait_until
from support.solvers import (
    CELLS,
    SHUFFLED_CELLS,
    SOLVERS,
    STEPS,
    STUDY,
    assert_maps_hold_exactly,
    attempts_at,
    mpirun,
    send_steps,
)

ALL_CELLS = np.arange(CELLS)

GOOD_SCRIPTS = (
    "block reversed scattered dealt uneven all_on_one_rank ghosts single_precision field_by_field "
    "too_big_to_keep"
).split()
BAD_VALUE = f'step 2 of "depth", at cell {SHUFFLED_CELLS[-1]} on rank 2, is'
COMPLAINTS = {
    "missing": f"cell {SHUFFLED_CELLS[-1]} is missing",
    "doubled": f"ranks 0 and 2 both claim cell {SHUFFLED_CELLS[0]}",
    "out_of_range": f"rank 2 claims cell {CELLS}, which is out of range",
    "fractional_ids": "Pass an array of integers",
    "wrong_length": "wrong length on rank 2: 999 values for 1000 cell ids",
    "unknown_field": 'unknown field, "dpeth". Send one of the study\'s fields: depth, speed',
    "repeated": 'step 1 of "depth" was repeated',
    "skipped": 'step 2 of "depth" was skipped',
    "beyond_the_steps": 'step 4 of "depth" is out of range',
    "other_field": 'one rank sent step 2 of "depth" while another sent step 2 of "speed"',
    "early_finish": 'finish too early, after 2 of the 4 steps of "depth"',
    "nan": f"{BAD_VALUE} NaN",
    "infinity": f"{BAD_VALUE} infinite",
    "too_large": f"{BAD_VALUE} 1e+39, which is beyond the field's precision",
    "masked": 'step 2 of "depth", on rank 2, has no value at cell',
    "complex": 'step 2 of "depth", on rank 2, holds complex128',
    "masked_ids": "it gave no usable cell ids",
    "renumbered": "its mesh is not the study's",
    "no_centres": "its ranks differ in their centres",
}


def play(cluster: Cluster, ranks: int, scripts: list[str]) -> list[dict[str, str]]:
    """How each script ended, for each rank."""
    mpirun(cluster, ranks, sys.executable, SOLVERS / "scripted.py", cluster.home, *scripts)
    return [json.loads((cluster.home / f"{rank}.json").read_text()) for rank in range(ranks)]


def complete(cluster: Cluster, run_id: int) -> None:
    with quorra.attach(ALL_CELLS, dir=cluster.dir, run=run_id) as run:
        send_steps(run)


def wait_for_fence(cluster: Cluster, run: int) -> dict:
    fenced = lambda: [a for a in attempts_at(cluster, run) if a["state"] == "fenced"]  # noqa: E731
    return wait_until(fenced, f"run {run} to be fenced")[0]


@pytest.mark.parametrize("ranks", [1, 2, 7])
def test_any_partition_type_and_order_gives_the_same_maps(make_cluster: MakeCluster, ranks: int):
    cluster = make_cluster(STUDY).up()
    assert play(cluster, ranks, GOOD_SCRIPTS) == [dict.fromkeys(GOOD_SCRIPTS, "counted")] * ranks
    assert_maps_hold_exactly(cluster, range(len(GOOD_SCRIPTS)))


def test_mistake_on_one_rank_reaches_all_and_the_launcher(make_cluster: MakeCluster):
    cluster = make_cluster(STUDY | {"mesh": {"shape": [CELLS]}}).up()
    scripts = [*COMPLAINTS, "exception", "scattered"]
    endings = play(cluster, 3, scripts)

    for run, (script, complaint) in enumerate(COMPLAINTS.items()):
        for ending in endings:
            assert ending[script].startswith(f"BadInput: run {run} was refused: ")
            assert complaint in ending[script]
        assert complaint in attempts_at(cluster, run)[0]["reason"]

    kinds = [ending["exception"].split(":")[0] for ending in endings]
    assert kinds == ["Abandoned", "Abandoned", "ArithmeticError"]
    assert "the pressure diverged" in attempts_at(cluster, len(COMPLAINTS))[0]["reason"]
    assert_maps_hold_exactly(cluster, [len(scripts) - 1])


def test_duplicate_is_refused_and_does_the_first_no_harm(make_cluster: MakeCluster):
    cluster = make_cluster(STUDY).up()
    with quorra.attach(ALL_CELLS, dir=cluster.dir, run=5) as run:
        send_steps(run, [0, 1])
        with pytest.raises(quorra.Refused, match="run 5 was refused: attempt 1 .* still running"):
            complete(cluster, 5)
        with pytest.raises(quorra.BadInput, match="cell 0 is missing"):
            quorra.attach(ALL_CELLS[1:], dir=cluster.dir, run=5)
        send_steps(run, [2, 3])
    with pytest.raises(quorra.Refused, match="already in the manifest"):
        complete(cluster, 5)
    with pytest.raises(quorra.Refused, match="only 40 runs"):
        complete(cluster, 40)
    assert_maps_hold_exactly(cluster, [5])


@pytest.mark.parametrize("steps_sent", [0, 2, STEPS])
def test_zombie_cannot_finish_once_its_run_is_redone(make_cluster: MakeCluster, steps_sent: int):
    cluster = make_cluster(STUDY | {"runs": {"count": 40, "silence_timeout": "3s"}}).up()
    command = [sys.executable, f"{SOLVERS}/zombie.py", str(cluster.dir), str(steps_sent)]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE) as zombie:
        try:
            os.waitid(os.P_PID, zombie.pid, os.WSTOPPED)
            wait_for_fence(cluster, 0)
            complete(cluster, 0)
            zombie.send_signal(signal.SIGCONT)
            assert b"Refused: run 0 was refused" in zombie.communicate(timeout=TIMEOUT_S)[1]
        finally:
            zombie.kill()
    assert_maps_hold_exactly(cluster, [0])


def test_hung_run_is_fenced_though_its_process_lives(make_cluster: MakeCluster):
    cluster = make_cluster(STUDY | {"runs": {"count": 40, "step_timeout": "3s"}}).up()
    with pytest.raises(quorra.Refused), quorra.attach(ALL_CELLS, dir=cluster.dir, run=0) as run:
        send_steps(run, [0])
        wait_for_fence(cluster, 0)
        send_steps(run, range(1, STEPS))
    assert cluster.status()["committed"] == 0


def test_send_waits_for_no_server_and_the_run_outlives_them_all(make_cluster: MakeCluster):
    cluster = make_cluster(STUDY).up()
    with quorra.attach(ALL_CELLS, dir=cluster.dir, run=0) as run:
        send_steps(run, [0, 1])
        cluster.kill_everything()
        send_steps(run, [2, 3])
        cluster.up()
    assert_maps_hold_exactly(cluster, [0])


def test_run_too_big_to_keep_is_blameless_if_a_server_loses_it(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch
):
    monkeypatch.setenv("QUORRA_SPILL_DIR", "/dev/null")
    cluster = make_cluster(STUDY).up()
    with pytest.raises(quorra.Refused):
        with quorra.attach(ALL_CELLS, dir=cluster.dir, run=0, memory=1) as run:
            send_steps(run, [0, 1])
            cluster.kill("rank-1")
            send_steps(run, [2, 3])
    assert not wait_for_fence(cluster, 0)["counts"]
    complete(cluster, 0)
    assert_maps_hold_exactly(cluster, [0])


def test_run_too_big_to_keep_stays_within_its_memory(make_cluster: MakeCluster):
    cluster = make_cluster({"cells": 100_000, "steps": 150}).up()  # 60 MB a run

    def growth(run_id: int, memory: int) -> int:
        command = [
            sys.executable,
            f"{SOLVERS}/metered.py",
            str(cluster.dir),
            f"{run_id}",
            f"{memory}",
        ]
        return int(subprocess.check_output(command, env=cluster.environment))

    assert growth(0, memory=100 << 20) > 50 << 20
    assert growth(1, memory=8 << 20) < 12 << 20
    cluster.environment["QUORRA_SPILL_DIR"] = "/dev/null"
    assert growth(2, memory=8 << 20) < 12 << 20
    assert cluster.status()["committed"] == 3


def test_wait_for_a_stopped_study_ends_with_patience_or_a_signal(make_cluster: MakeCluster):
    cluster = make_cluster(STUDY).up()
    run = quorra.attach(ALL_CELLS, dir=cluster.dir, run=0, patience=10)
    cluster.down()
    send_steps(run)
    with pytest.raises(quorra.OutcomeUnknown, match="run 0 has no known outcome.*quorra up"):
        run.finish()

    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGUSR1]).start()
    with pytest.raises(KeyboardInterrupt):
        quorra.attach(ALL_CELLS, dir=cluster.dir, run=1)
    signal.signal(signal.SIGUSR1, before)


def test_missing_settings_are_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch):
    monkeypatch.delenv("QUORRA_DIR", raising=False)
    monkeypatch.setenv("QUORRA_RUN", "seven")
    with pytest.raises(quorra.BadInput, match='QUORRA_RUN is "seven"'):
        quorra.attach(ALL_CELLS)
    with pytest.raises(quorra.BadInput, match="run 3 was refused.*set QUORRA_DIR"):
        quorra.attach(ALL_CELLS, run=3)
    with pytest.raises(quorra.BadInput, match=re.escape(str(tmp_path))):
        quorra.attach(ALL_CELLS, dir=tmp_path, run=3)


def test_runs_that_declare_another_early_time_are_not_mixed(make_cluster) -> None:
    cluster = make_cluster({"cells": 10, "steps": 3}).up()
    declare = ctypes.CFUNCTYPE(
        ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p, ctypes.c_size_t
    )(("quorra_declare_times", quorra._native.library()))

    def play(run: int, *times: float) -> None:
        with quorra.attach(np.arange(10), dir=cluster.dir, run=run) as attempt:
            assert declare(attempt._handle, b"depth", (ctypes.c_double * 3)(*times), 3) == 0
            for step in range(3):
                attempt.send("depth", step, np.zeros(10))

    play(0, 1, 3600, 7200)
    with pytest.raises(quorra.QuorraError, match="times"):
        play(1, 5, 3600, 7200)
