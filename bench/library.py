"""What the solver's library costs a run that has its own processes, in each language.

Each of --shapes is cells x steps, and is a study of its own. Cells come in order or at random,
from one process or from --mpi-ranks. A figure is the CPU time of all a run's processes, from
before attach to after detach: the median of --repeats runs, which take turns with the others."""

import itertools
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from harness import Figures, note, run_benchmark
from harness.workload import WrongAnswer
from support.cluster import BUILD, Cluster
from support.reference import Array
from support.solvers import MPI_ENVIRONMENT, compile_solver

import quorra

SOLVERS = Path(__file__).resolve().parent / "solvers"


@dataclass(frozen=True)
class Options:
    shapes: str = "1000x10,64x10000,250000x20,2000000x4"
    languages: str = "c,f90,py"
    mpi_ranks: int = 4
    repeats: int = 3
    absolute_error: float = 0
    scratch: str = str(BUILD)


def build(language: str, home: Path, solver: str = "timed") -> list[str]:
    source = str(SOLVERS / f"{solver}.{language}")
    if language == "py":
        return [sys.executable, source]
    (home / language).mkdir()
    return [str(compile_solver(source, home / language, "-O2"))]


def play(cluster: Cluster, run: int, command: list[str], ids: list[Array], values: Array) -> Array:
    """`ids` has each rank's, and `values` the even and the odd steps'. Returns ms: attach, all."""
    for rank, own in enumerate(ids):
        parts = np.int64(own.size), own, values[:, own]
        (cluster.home / str(rank)).write_bytes(b"".join(part.tobytes() for part in parts))
    if len(ids) > 1:
        command = ["mpirun", "-n", str(len(ids)), "--oversubscribe", "--bind-to", "none", *command]
    settings = {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": str(run), "OMP_NUM_THREADS": "1"}
    said = subprocess.check_output(
        [*command, str(cluster.home), str(cluster.study["steps"])],
        env=cluster.environment | MPI_ENVIRONMENT | settings,
        stdin=subprocess.DEVNULL,
    )
    return 1e3 * np.array(said.split(), float).reshape(-1, 2).sum(axis=0)


def measure_shape(options: Options, cluster: Cluster, commands: dict[str, list[str]]) -> Figures:
    cells, random = cluster.study["cells"], np.random.default_rng(1)
    orders = {"consecutive": np.arange(cells), "scattered": random.permutation(cells)}
    cases = list(itertools.product(sorted({1, options.mpi_ranks}), orders, commands))
    times, highest = defaultdict(list), np.full((2, cells), -np.inf)
    for run, (ranks, order, language) in enumerate(cases * options.repeats):
        values = random.standard_normal((2, cells), np.float32).astype(float)
        highest = np.maximum(highest, values)
        spent = play(cluster, run, commands[language], np.array_split(orders[order], ranks), values)
        times[f"{language}, {order}, {ranks}"].append(spent)
    if not np.all(
        abs(quorra.open(cluster.dir)["depth_max"][:2] - highest) <= options.absolute_error
    ):
        raise WrongAnswer("the maxima are not those of the values that were sent")
    return {
        case: dict(zip(["attach_ms", "run_ms"], np.median(spent, axis=0)))
        for case, spent in times.items()
    }


def measure(options: Options) -> Figures:
    shapes = {}
    with tempfile.TemporaryDirectory(prefix="bench-", dir=options.scratch) as folder:
        home = Path(folder)
        commands = {language: build(language, home) for language in options.languages.split(",")}
        for shape in options.shapes.split(","):
            cells, steps = map(int, shape.split("x"))
            study = {"cells": cells, "steps": steps, "server": {"ranks": 4}}
            if options.absolute_error:
                study["fields"] = {"depth": {"absolute_error": options.absolute_error}}
            (home / shape).mkdir()
            cluster = Cluster(home / shape, study | {"runs": {"count": 1000}})
            try:
                cluster.up().wait_until_healthy()
                shapes[shape] = measure_shape(options, cluster, commands)
            finally:
                cluster.close()
            for case, figures in shapes[shape].items():
                note("{} {}: {attach_ms:.1f} ms of {run_ms:.1f}".format(shape, case, **figures))
    return {"shapes": shapes}


if __name__ == "__main__":
    run_benchmark(measure, Options())
