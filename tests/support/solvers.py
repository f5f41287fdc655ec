"""A small study for tests of the solver's interface, and the check of its maps."""

import subprocess
from pathlib import Path
from typing import Any, Callable, Sequence

import numpy as np

import quorra
from support.studies import manifest_of
from support.cluster import BUILD, TIMEOUT_S, ROOT, Argument, Cluster
from support.reference import Array, reference_maps
from support.viewer import Viewer

SOLVERS = ROOT / "tests" / "system" / "solvers"
CELLS = 3001
STEPS = 4
FIELDS = {"depth": "float32", "speed": "float64"}
POISON = 1e30
SHUFFLED_CELLS = np.random.default_rng(1).permutation(CELLS)
STUDY: dict[str, Any] = {
    "cells": CELLS,
    "steps": STEPS,
    "fields": {name: {"precision": precision} for name, precision in FIELDS.items()},
    "runs": {"count": 40},
    "server": {"ranks": 3},
}
# Tests may run as root, and on fewer cores than ranks.
MPI_ENVIRONMENT = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_mpi_yield_when_idle": "1",
}


def values_of(run: int, field: str, step: int) -> Array:
    """Doubles that are floats too, so that it makes no difference which a solver sends."""
    random = np.random.default_rng([run, list(FIELDS).index(field), step])
    return random.standard_normal(CELLS, np.float32).astype(float)


def send_steps(run: "quorra.Run", steps: Sequence[int] = range(STEPS)) -> None:
    for step in steps:
        for field in FIELDS:
            run.send(field, step, values_of(run.id, field, step))


def mpirun(cluster: Cluster, ranks: int, *command: Argument, **environment: str) -> None:
    subprocess.run(
        ["mpirun", "-n", str(ranks), "--oversubscribe", "--bind-to", "none", *map(str, command)],
        env=cluster.environment | MPI_ENVIRONMENT | {"QUORRA_DIR": str(cluster.dir)} | environment,
        stdin=subprocess.DEVNULL,
        check=True,
        timeout=2 * TIMEOUT_S,
    )


def compile_solver(source: str, folder: Path, *flags: str) -> Path:
    """Builds one of SOLVERS, in C, C++ or Fortran, against this build's library."""
    binding = ROOT / "bindings" / "fortran"
    command: list[Argument] = ["mpicc" if source.endswith(".c") else "mpicxx"]
    if source.endswith(".f90"):
        command = ["mpif90", binding / "quorra_fortran.c", binding / "quorra.f90"]
    command += [SOLVERS / source, f"-I{ROOT}/include", f"-L{BUILD}/lib", "-lquorra"]
    command += [f"-Wl,-rpath,{BUILD}/lib", *flags, "-o", "solver"]
    subprocess.run(list(map(str, command)), cwd=folder, check=True)
    return folder / "solver"


def run_solver(cluster: Cluster, run: int, *command: Argument) -> None:
    """A solver of one rank, to its end."""
    settings = {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": str(run)}
    environment = cluster.environment | settings
    subprocess.run(list(map(str, command)), env=environment, check=True, timeout=TIMEOUT_S)


def attempts_at(cluster: Cluster, run: int) -> list[dict[str, Any]]:
    return Viewer(cluster).json(f"/v1/runs/{run}")["attempts"]


def assert_maps_hold_exactly(
    cluster: Cluster, runs: Sequence[int], values: Callable[[int, str, int], Array] = values_of
) -> None:
    """Every map has the bits of the scalar estimator, fed these runs in the manifest's order."""
    maps = quorra.open(cluster.dir)
    manifest = manifest_of(maps)
    assert sorted(manifest) == sorted(runs)
    for field, spec in cluster.study["fields"].items():
        steps, cells = np.indices((1, *maps[field + "_max"].shape)[-2:])
        sent = np.array([[values(run, field, step) for step in steps[:, 0]] for run in manifest])
        expected = reference_maps(
            sent.reshape(len(manifest), -1),
            cells.ravel(),
            steps.ravel(),
            precision=spec.get("precision", "float32"),
            planned_runs=cluster.study["runs"]["count"],
        )
        for suffix, plane in zip(["", "_lower", "_upper"], expected):
            np.testing.assert_array_equal(maps[field + suffix].values.reshape(plane.shape), plane)
