"""Solvers are stopped at random moments. No run that was cut counts, and every sound one does."""

import itertools
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import pytest

import quorra
from support.cluster import Argument, MakeCluster
from support.given_values import counted_runs
from support.solvers import SOLVERS, compile_solver, mpirun, run_solver

STEPS = 6
FIELD = {"after_end": 0, "keep_values": True}
STUDY = {
    "cells": 1,
    "steps": STEPS,
    "time": {"step": 1},
    "fields": {"depth": FIELD, "speed": FIELD},
    "runs": {"count": 40},
}
SEED = os.environ.get("QUORRA_TEST_SEED", "1")


class Case(NamedTuple):
    """A solver's arguments. It sends depth and speed in turn, and then finishes if it can."""

    way: str
    last: int  # step, or time
    by_time: int
    declares: int  # this and the next happen after so many sends
    stops: int

    def is_sound(self) -> bool:
        return self.way != "exit" and self.stops >= 2 * (self.last + 1)


def draw_cases(seed: str) -> list[Case]:
    draw, cases = random.Random(seed), []
    for way, by_time in itertools.product(["clock", "error", "signal", "exit"], [0, 1]):
        for lacks in 0, 1, 2, draw.randrange(2 * STEPS):
            last = draw.randrange(STEPS)
            declares = draw.randint(0, 2 * last)
            if (lacks or last == STEPS - 1) and draw.random() < 0.3:
                declares = -1
            cases.append(Case(way, last, by_time, declares, max(0, 2 * (last + 1) - lacks)))
    return cases


@pytest.mark.parametrize("language", ["c", "cpp", "f90", "py"])
def test_only_the_runs_that_reached_their_ends_count(
    make_cluster: MakeCluster, language: str
) -> None:
    cluster, cases = make_cluster(STUDY).up(), draw_cases(SEED + language)
    solver: list[Argument] = [sys.executable, SOLVERS / "stoppable.py"]
    if language != "py":
        solver = [compile_solver(f"stoppable.{language}", cluster.home)]
    with ThreadPoolExecutor(2) as pool:
        list(
            pool.map(lambda run: run_solver(cluster, run, *solver, *cases[run]), range(len(cases)))
        )
    counted = counted_runs(cluster)
    assert [cases[run] for run in sorted(counted)] == [one for one in cases if one.is_sound()]
    maps = quorra.open(cluster.dir)
    for run in counted:
        sent = [2 * step + 2 for step in range(cases[run].last + 1)]
        found = maps.speed_values.sel(run=run).values.ravel().tolist()
        assert found == sent + [0] * (STEPS - len(sent))


# The signal reaches one rank, at whatever point of a call its timer runs out.
INTERRUPTED = f"""
import itertools, random, signal, pytest, quorra
from mpi4py import MPI
comm, told = MPI.COMM_WORLD, []
random.seed({SEED!r})
signal.signal(signal.SIGALRM, lambda *_: told.append(1))
for id in range(20):
    told.clear()
    run = quorra.attach([comm.rank], comm, run=id)
    with pytest.raises(quorra.BadInput, match="cut short"), run:
        if id % 2:
            run.ends_at("depth", 1e-3)
        signal.setitimer(signal.ITIMER_REAL, comm.rank * random.uniform(1e-4, 5e-3))
        for send in itertools.count():
            run.send_at("depth", send * 1e-12, [1])
            if comm.allreduce(bool(told), MPI.LOR):
                break
"""


def test_nor_does_a_run_count_of_which_one_rank_was_told_to_stop(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(STUDY | {"cells": 2, "fields": {"depth": FIELD}}).up()
    mpirun(cluster, 2, sys.executable, "-c", INTERRUPTED)
    assert not counted_runs(cluster)
