"""While busy ranks restart, the study goes on acknowledging. It sheds no rank early, and loses no
run.

These tests share the machine, which can make any rank slow enough to be shed in the end. So the
delay, and later sheddings, are checked in simulated time: by `RestartUnderLoad` in
tests/sim/scenarios/stalls_test.cpp, and by saturation_test.cpp beside it.

They need root, and control groups of version 1. Each case takes about two minutes.
"""

import contextlib
import os
import signal
import time
from pathlib import Path
from typing import Iterator

import pytest

from reported.stress_rig import Group, Study, repeating
from support.cluster import send_signal
from support.synthetic import Ensemble

RANKS, WARM_UP, BATCH = 8, 320, 200
ENSEMBLE = Ensemble("normal", cells=32_000, steps=40, seed=3)
STUDY = {
    "cells": ENSEMBLE.cells,
    "steps": ENSEMBLE.steps,
    "error": 2,
    "runs": {"count": 4000, "concurrency": 300},
    "server": {"ranks": RANKS, "threads": 1, "rank_timeout": 60},  # which leaves only shedding
}
SHED = "will give up its shards"
RECOVERING = "the ranks to load their shards"
# A rank whose load shows no progress for 26 s is shed (CopyWatch::kDeadline). Whether a load takes
# that long depends on the machine, but a recovery lets no rank be shed sooner.
SAFE_S = 25


@pytest.fixture
def study(tmp_path: Path) -> Iterator[Study]:
    """Each of its ranks has 6% of a core, and gets that before any other test is served."""
    cores, slowed = sorted(os.sched_getaffinity(0)), set()
    with contextlib.ExitStack() as stack:
        groups = [
            stack.enter_context(Group("cpu", f"rank-{rank}", cfs_quota_us=6000, shares=200_000))
            for rank in range(RANKS)
        ]
        study = stack.enter_context(Study(tmp_path, STUDY)).up()
        assert study.play(ENSEMBLE, WARM_UP, 12).wait() == 0

        def slow_down() -> None:
            for name, pid in study.rank_pids().items():
                if pid in slowed:
                    continue
                slowed.add(pid)
                rank = int(name.removeprefix("rank-"))
                groups[rank].add(pid)
                with contextlib.suppress(OSError):  # on one core, it cannot overdraw its quota
                    for thread in os.listdir(f"/proc/{pid}/task"):
                        os.sched_setaffinity(int(thread), {cores[-1 - rank % len(cores)]})

        stack.enter_context(repeating(slow_down, 0.1))
        yield study


def kill_ranks(study: Study, count: int) -> None:
    for pid in list(study.rank_pids().values())[:count]:
        send_signal(pid, signal.SIGKILL)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("killed", [1, RANKS // 2, RANKS])
def test_a_busy_study_sheds_no_rank_early_in_a_restart(study: Study, killed: int) -> None:
    load = (f"--first-run={WARM_UP}", "--seconds=10", "--ranks=4", "--start-interval=0.1")
    solvers = study.play(ENSEMBLE, WARM_UP + BATCH, 100, *load)
    time.sleep(15)
    shed_before, safe_until = study.in_logs(SHED), time.monotonic() + SAFE_S
    kill_ranks(study, killed)
    recovered = False
    while solvers.poll() is None:
        recovered = recovered or RECOVERING in study.brief().get("waiting_for", "")
        shed = study.in_logs(SHED)
        assert shed == shed_before or time.monotonic() > safe_until
        time.sleep(0.25)
    print(f"shed after the recovery: {study.in_logs(SHED)[len(shed_before) :]}")
    assert solvers.returncode == 0
    assert recovered
    assert sorted(study.check(ENSEMBLE)) == list(range(WARM_UP + BATCH))
