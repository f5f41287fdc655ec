"""Real interFoam runs, some killed halfway, against exact quantiles of the solver's own output."""

import functools
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import quorra
from harness import Figures, note, run_benchmark
from harness.answers import rank_errors
from harness.workload import WrongAnswer
from support import openfoam
from support.cluster import BUILD, Cluster
from support.reference import exact_quantiles
from support.solvers import assert_maps_hold_exactly

# The first attempt at every tenth run is killed once it has sent half of its steps.
SOLVE_OR_DIE = """#!/usr/bin/env bash
((QUORRA_RUN % 10 == 0 && QUORRA_ATTEMPT == 1)) || exec "$(dirname "$0")/solve"
"$(dirname "$0")/solve" &
while [[ ! -d case/0.55 ]] && kill -0 $!; do sleep 0.01; done
kill -KILL $!
exit 1
"""


@dataclass(frozen=True)
class Options:
    runs: int = 200
    concurrency: int = min(8, os.cpu_count() or 1)
    timed_pairs: int = 10
    scratch: str = str(BUILD)


def check_against_own_output(cluster: Cluster, runs: int) -> Figures:
    output = functools.partial(openfoam.own_output, cluster)
    maps = quorra.open(cluster.dir)
    broken, errors = 0, {}
    for field in cluster.study["fields"]:
        planes = np.array([maps[field + suffix].values for suffix in ["", "_lower", "_upper"]])
        planes = planes.reshape(*planes.shape[:2], -1, planes.shape[-1])  # a peak has no steps
        by_step = []
        for step in range(planes.shape[2]):
            values = np.array([output(run, field, step) for run in range(runs)])
            estimate, lower, upper = planes[:, :, step]
            exact = exact_quantiles(values)
            broken += int((~((lower <= exact) & (exact <= upper))).sum())
            by_step.append(rank_errors(values, estimate))
        errors[field] = np.array(by_step)
    if broken:
        raise WrongAnswer(f"{broken} intervals miss the exact quantile")
    try:
        assert_maps_hold_exactly(cluster, range(runs), output)
    except AssertionError as error:
        raise WrongAnswer(f"the maps differ from the scalar estimator: {error}") from None
    everywhere = np.concatenate([error.ravel() for error in errors.values()])
    return {
        "broken_intervals": broken,
        "intervals": everywhere.size,
        "mean_rank_error": float(everywhere.mean()),
        "worst_rank_error": float(everywhere.max()),
        "mean_rank_error_by_field": {field: float(error.mean()) for field, error in errors.items()},
    }


def timed_solve(cluster: Cluster, case: Path, run: int) -> tuple[float, str]:
    environment = openfoam.ENVIRONMENT | cluster.study["runs"]["environment"]
    environment |= {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": str(run)}
    began = time.monotonic()
    log = subprocess.check_output(["interFoam", "-case", case], env=environment, text=True)
    return time.monotonic() - began, log


def measure_slowdown(cluster: Cluster, runs: range) -> Figures:
    """Solves one case alternately with and without Quorra, at the same times and with no output."""
    streaming, silent = cluster.home / "streaming", cluster.home / "silent"
    shutil.copytree(
        openfoam.last_case(cluster, 1), streaming, ignore=shutil.ignore_patterns("0.*", "1")
    )
    shutil.copy(openfoam.EXAMPLE / "case" / "system" / "controlDict", streaming / "system")
    shutil.copytree(streaming, silent)
    idle = 'type removeRegisteredObject; libs ("libutilityFunctionObjects.so"); objects ();'
    openfoam.edit_controls(silent, r'type +quorra;.*?"\);', idle)

    alone, ratios, inside = [], [], []
    for run in runs:
        without, silent_log = timed_solve(cluster, silent, run)
        with_quorra, log = timed_solve(cluster, streaming, run)
        assert log.count("\nTime = ") == silent_log.count("\nTime = ")
        alone.append(without)
        ratios.append(with_quorra / without - 1)
        inside.append(float(re.findall(r"Streaming it took (\S+) s", log)[0]))
    return {
        "solver_slowdown": statistics.median(ratios),
        "solver_slowdown_range": [min(ratios), max(ratios)],
        "solver_s": statistics.median(alone),
        "in_quorra_s": statistics.median(inside),
    }


def measure(options: Options) -> Figures:
    runs = {"count": options.runs, "concurrency": options.concurrency, "command": ["./or-die"]}
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        home = Path(folder)
        with openfoam.dam_break(home, {"runs": runs}) as cluster:
            openfoam.keep_own_output(home / "case")
            (home / "or-die").write_text(SOLVE_OR_DIE)
            (home / "or-die").chmod(0o755)
            note(f"Running {options.runs} dam breaks")
            began = time.monotonic()
            cluster.quorra("run", cluster.study_file, timeout=60 * options.runs)
            figures = {"runs": options.runs, "wall_s": time.monotonic() - began}

            note("Checking the maps")
            figures["killed"] = cluster.up().status()["runs"]["resubmitted"]
            figures |= check_against_own_output(cluster, options.runs)

            note("Timing the solver with and without Quorra")
            more = range(options.runs, options.runs + options.timed_pairs)
            cluster.down()
            cluster.revise({"runs": {"count": more.stop}})
            return figures | measure_slowdown(cluster.up(), more)


if __name__ == "__main__":
    run_benchmark(measure, Options())
