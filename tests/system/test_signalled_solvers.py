"""A compiled solver may act on a signal, whenever that comes."""

from pathlib import Path

from support.cluster import MakeCluster
from support.given_values import ONE_RANK
from support.solvers import compile_solver, run_solver

FIELDS = {"fields": {"depth": {"absolute_error": 0.01, "outside": 0}}}


def test_a_small_run_of_a_large_study_saves_after_it_has_been_interrupted(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(ONE_RANK | FIELDS | {"cells": 100_000, "steps": 10}).up()
    cluster.environment["QUORRA_MEMORY_MB"] = "1"  # which the whole domain's codes might not fit
    run_solver(cluster, 0, compile_solver("signalled.c", tmp_path), tmp_path / "saves")
    assert any((tmp_path / "saves").rglob("*"))


def test_a_handler_may_fork_during_a_send(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(ONE_RANK | FIELDS | {"cells": 64, "steps": 3000}).up()
    run_solver(cluster, 0, compile_solver("signalled.c", tmp_path))
    assert cluster.status()["runs"]["committed"] == 1
