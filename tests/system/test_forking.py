"""A solver's child neither hangs, nor finishes, abandons or keeps alive its parent's attempt."""

import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import quorra
from support.cluster import TIMEOUT_S, Cluster, MakeCluster, send_signal, within
from support.open_bugs import is_open
from support.preload import preload
from support.solvers import (
    CELLS,
    SOLVERS,
    STUDY,
    assert_maps_hold_exactly,
    attempts_at,
    compile_solver,
    run_solver,
    send_steps,
)


def python_solver(cluster: Cluster, habit: str) -> list[str]:
    return [sys.executable, str(SOLVERS / "forking.py"), str(cluster.dir), habit]


@pytest.mark.parametrize("habit, counted", [("finish", [0]), ("pool", [0, 1, 2, 3])])
def test_parent_counts_once_whatever_its_children_do(make_cluster: MakeCluster, habit, counted):
    cluster = make_cluster(STUDY).up()
    run_solver(cluster, 0, *python_solver(cluster, habit))
    assert len(attempts_at(cluster, 0)) == 1
    assert_maps_hold_exactly(cluster, counted)


def test_child_does_not_finish_what_its_parent_gives_up(make_cluster: MakeCluster):
    cluster = make_cluster(STUDY).up()
    run_solver(cluster, 0, *python_solver(cluster, "give_up"))
    assert "the parent gives up" in attempts_at(cluster, 0)[0]["reason"]
    assert cluster.status()["committed"] == 0


def test_child_that_outlives_a_killed_parent_does_not_hold_its_run(make_cluster: MakeCluster):
    # With such a timeout, only the closing of its connections can show that the parent has gone.
    cluster = make_cluster(STUDY | {"runs": {"count": 40, "silence_timeout": "1h"}}).up()
    pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    command = python_solver(cluster, "outlive")
    with subprocess.Popen(command, env=cluster.environment, **pipes) as parent:
        assert parent.stdout and parent.stdout.readline() == b"forked\n"
        parent.wait(TIMEOUT_S)
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=0) as run:
            send_steps(run)
    assert "its solver went away" in attempts_at(cluster, 0)[0]["reason"]
    assert_maps_hold_exactly(cluster, [0])


@pytest.mark.parametrize("source", ["forking.cpp", "forking.f90"])
def test_compiled_solver_may_fork(make_cluster: MakeCluster, tmp_path: Path, source: str):
    cluster = make_cluster().up()
    run_solver(cluster, 0, compile_solver(source, tmp_path))
    assert len(attempts_at(cluster, 0)) == 1
    assert_maps_hold_exactly(cluster, [0], lambda run, field, step: np.full(1000, float(step)))


# As glibc 2.34, it has no _dl_find_object.
OLD_GLIBC = """
#include <dlfcn.h>
#include <string.h>
void *dlvsym(void *handle, const char *name, const char *version) {
  return strcmp(name, "_dl_find_object") ? dlsym(RTLD_NEXT, name) : 0;
}
"""
FORKS_DURING_AN_UNWINDING = """
import ctypes, os, sys, threading, quorra
quorra.attach([0], dir=sys.argv[1], run=0).abandon("to load all that the child needs")
inside, forked = threading.Event(), threading.Event()
hold = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: inside.set() or forked.wait())
threading.Thread(target=ctypes.CDLL(None).dl_iterate_phdr, args=[hold, None]).start()
inside.wait()
if not (child := os.fork()):
    quorra.attach([0], dir=sys.argv[1], run=1).abandon("it gives up")
    os._exit(0)
print(child, flush=True)
forked.set()
sys.exit(os.waitpid(child, 0)[1] != 0)
"""


@pytest.mark.parametrize(
    "is_old",
    [False, pytest.param(True, marks=is_open("on glibc 2.34, unwinding takes the loader's lock"))],
)
def test_a_child_abandons_though_the_loaders_lock_was_held_at_its_fork(
    make_cluster: MakeCluster, tmp_path: Path, is_old: bool
) -> None:
    cluster = make_cluster({"cells": 1}).up()
    environment = cluster.environment | (preload(OLD_GLIBC, tmp_path / "old.so") if is_old else {})
    command = [sys.executable, "-c", FORKS_DURING_AN_UNWINDING, str(cluster.dir)]
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as parent:
        assert parent.stdout
        child = int(parent.stdout.readline())
        if not within(5 if is_old else TIMEOUT_S, lambda: parent.poll() is not None):
            send_signal(child, signal.SIGKILL)
    assert parent.returncode == 0
