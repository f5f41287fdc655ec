"""Times what a user waits for, apart from the servers' intake, each in turn with a floor: a plain
program that does only the unavoidable part.

Each wait has its median seconds `s`, its `floor_s`, their ratio `times_the_floor`, and where that
is known the `cpu_s` of the command, without the servers'. --only takes shell patterns with commas
between them, such as 'long.export_*,*.up'. All the waits need 3 GB of memory and 4 GB of disk."""

import os
import tempfile
from dataclasses import dataclass
from pathlib import Path

from harness import Figures, run_benchmark
from harness.waits.inputs import time_imports
from harness.waits.launching import time_launcher
from harness.waits.life import time_plans, time_study
from harness.waits.questions import time_questions
from harness.waits.stopwatch import Stopwatch
from harness.waits.studies import SHAPES, SOLVERS
from support.cluster import BUILD
from support.solvers import compile_solver


@dataclass(frozen=True)
class Options:
    only: str = "*"
    repeats: int = 3
    scratch: str = str(BUILD)


def measure(options: Options) -> Figures:
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # the floors' packages come compiled
    watch = Stopwatch(options.only.split(","), options.repeats)
    with tempfile.TemporaryDirectory(prefix="waits-", dir=options.scratch) as scratch:
        home = Path(scratch).resolve()
        solver = compile_solver(str(SOLVERS / "waiting.c"), home, "-O2", "-Wl,--as-needed")
        time_plans(watch, home)
        time_launcher(watch, home, solver)
        for shape in SHAPES:
            time_study(watch, home, solver, shape)
            time_imports(watch, home, shape)
            time_questions(watch, home, solver, shape)
    if not watch.figures:
        raise SystemExit(f"--only matches none of the waits, which are {', '.join(watch.offered)}.")
    return {**watch.figures, "load_average": os.getloadavg()[0]}


if __name__ == "__main__":
    run_benchmark(measure, Options())
