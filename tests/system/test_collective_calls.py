"""No MPI rank makes a collective call alone, whatever the calls and the study's keys."""

import sys
from pathlib import Path
from typing import Any

import pytest

from support.cluster import MakeCluster
from support.given_values import ONE_RANK
from support.solvers import SOLVERS, mpirun

MADE: dict[str, Any] = {
    "peak": {"derive": "peak", "from": "depth"},
    "volume": {"total": "cell_area * depth"},
}
DEPTHS: dict[str, dict[str, Any]] = {
    "plain": {},
    "binned and marked": {"absolute_error": 0.01, "missing": -9999, "after_end": "last"},
    "footprint": {"outside": 0, "after_end": 0, "keep": False},
}


@pytest.mark.parametrize("keys", DEPTHS)
def test_every_pair_of_calls_ends_on_two_ranks_as_it_does_on_one(
    make_cluster: MakeCluster, tmp_path: Path, keys: str
) -> None:
    fields = {"depth": DEPTHS[keys], "load": {"place": "wall", "steps": 1}}
    study = {"cells": 8, "steps": 3, "time": {"step": 1}, "mesh": {"shape": [8, 1]}}
    study |= {"places": {"wall": {"cells": 2}}, "runs": {"count": 400, "stop_early": False}}
    cluster = make_cluster(ONE_RANK | study | {"fields": fields | (MADE if DEPTHS[keys] else {})})
    solver = sys.executable, "-m", "mpi4py", SOLVERS / "pairs.py"
    mpirun(cluster.up(), 2, *solver, tmp_path, 6 if keys == "footprint" else 8)
