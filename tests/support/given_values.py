"""Studies whose values a test makes up, and what they have counted."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterable

import numpy as np
import xarray

import quorra
from support.cluster import BUILD, ROOT, Cluster, MakeCluster, merged
from support.launched import script_solver
from support.slurm import Slurm
from support.studies import solver
from support.viewer import Viewer


def served_manifest(cluster: Cluster) -> list[int]:
    return sorted(Viewer(cluster, patience=20).json("/v1/snapshot?brief=true")["manifest"])


def one_run(cluster: Cluster, run: int, seconds: float) -> bool:
    """Whether the run is acknowledged in that time."""
    where = {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": str(run)}
    try:
        result = subprocess.run(solver(), env=cluster.environment | where, timeout=seconds)
        return result.returncode == 0
    except subprocess.TimeoutExpired:
        return False


def play_ids(cluster: Cluster, runs: Iterable[int]) -> None:
    """Every value of a run is its id."""
    cells = cluster.study["cells"]
    for run in runs:
        with quorra.attach(np.arange(cells), dir=cluster.dir, run=run) as writer:
            for step in range(4):
                writer.send("depth", step, np.full(cells, float(run)))


WAITING_ECHO = """
import pathlib, sys, time
import numpy, quorra

with quorra.attach(numpy.arange(1000)) as writer:
    while pathlib.Path(__file__).with_name("wait").exists():
        time.sleep(0.05)
    for step in range(4):
        writer.send("depth", step, numpy.full(1000, float(sys.argv[1])))
"""


def echo_study(make_cluster: MakeCluster, inflows: list[int], table: str = "cases.csv") -> Cluster:
    cluster = make_cluster(
        {
            "design": {"table": table},
            "fields": {"depth": {"keep_values": True}},
            "runs": {"count": 2, "command": [sys.executable, "solver.py", "{inflow}"]},
        }
    )
    (cluster.home / "solver.py").write_text(WAITING_ECHO)
    cluster.environment["OPENBLAS_NUM_THREADS"] = "1"
    write_table(cluster, inflows)
    return cluster


def write_table(cluster: Cluster, inflows: list[int]) -> None:
    text = "\n".join(map(str, ["inflow", *inflows])) + "\n"
    (cluster.home / cluster.study["design"]["table"]).write_text(text)


def slurm_study(make_cluster: MakeCluster, slurm: Slurm, **runs: Any) -> Cluster:
    """Its solvers hold halfway until they are released."""
    usual = {"scheduler": "slurm", "count": 1, "slurm": {"poll_interval": 0.5}}
    cluster = make_cluster({"runs": merged(usual, runs)})
    cluster.environment |= slurm.variables
    script_solver(cluster, "hold()")
    return cluster


def lockgate_like(cells, ranks, **server):
    return {
        "cells": cells,
        "steps": 120,
        "error": 2,
        "runs": {"count": 4000, "concurrency": 300, "command": ["true"]},
        "server": {"ranks": ranks, "threads": 2, **server},
    }


ONE_RANK = {"server": {"ranks": 1, "threads": 1}}


def counted_runs(cluster: Cluster) -> list[int]:
    return quorra.open(cluster.dir)["run"].values.tolist() if cluster.status()["committed"] else []


SERVER = {"ranks": 2, "threads": 1}

# Sends its run's part of a file of floats, [run][step][cell]. It crashes if it finds crash/RUN.
SOLVER = r"""
#include <quorra/quorra.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const long cells = atol(argv[2]), steps = atol(argv[3]), id = atol(getenv("QUORRA_RUN"));
  char path[4096];
  snprintf(path, sizeof path, "%s/crash/%ld", argv[1], id);
  if (access(path, F_OK) == 0) return 1;
  snprintf(path, sizeof path, "%s/values", argv[1]);
  FILE* file = fopen(path, "rb");
  int64_t* ids = malloc(cells * sizeof *ids);
  float* row = malloc(cells * sizeof *row);
  for (long cell = 0; cell < cells; ++cell) ids[cell] = cell;
  quorra_run* run;
  if (fseek(file, id * steps * cells * 4, SEEK_SET)) return 1;
  if (quorra_attach(0, 0, ids, cells, &run)) return 1;
  for (long step = 0; step < steps; ++step) {
    if (fread(row, 4, cells, file) != cells) return 1;
    if (quorra_send_f32(run, "depth", step, row, cells)) return 1;
  }
  return quorra_finish(run);
}
"""


def give_solver(cluster, values) -> None:
    """Makes Quorra's own launcher play these values, which are [run][step][cell]."""
    home, lib = cluster.home, BUILD / "lib"
    values.astype("f4").tofile(home / "values")
    (home / "solver.c").write_text(SOLVER)
    flags = [f"-I{ROOT / 'include'}", f"-L{lib}", "-lquorra", f"-Wl,-rpath,{lib}"]
    subprocess.run(["cc", home / "solver.c", "-o", home / "solver", *flags], check=True)
    sizes = [str(values.shape[2]), str(values.shape[1])]
    cluster.revise({"runs": {"command": [str(home / "solver"), str(home), *sizes]}})


def send_runs(cluster, values, runs=None, at_once: int = 4) -> None:
    def one(run) -> None:
        steps = np.atleast_2d(values[run])
        with quorra.attach(np.arange(steps.shape[1]), dir=cluster.dir, run=int(run)) as attempt:
            for step, row in enumerate(steps):
                attempt.send("depth", step, row)

    with ThreadPoolExecutor(at_once) as pool:
        list(pool.map(one, range(len(values)) if runs is None else runs))


def saved(cluster) -> xarray.Dataset:
    return xarray.load_dataset(cluster.dir / "maps.nc")


def csv(columns: dict) -> str:
    rows = [columns, *zip(*columns.values())]
    return "".join(",".join(map(str, row)) + "\n" for row in rows)


def uniform_parameters(count: int) -> dict:
    return {f"x{i:02}": {"distribution": "uniform", "min": 0, "max": 1} for i in range(count)}


def drawn(cluster):
    """As [run][parameter]."""
    runs = Viewer(cluster).json("/v1/runs")["runs"]
    return np.array([[value for _, value in sorted(run["parameters"].items())] for run in runs])
