"""What a solver pays for sending by time, and for expressions and totals.

PYTHONPATH=tests:build/python python3 experiments/workings/measure.py
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

import quorra
from support.cluster import Cluster
from support.solvers import compile_solver

UNKEPT: dict[str, Any] = {"keep": False}
PEAK = {"depth": UNKEPT, "peak": {"derive": "peak", "from": "depth"}}
CASES: dict[str, dict[str, Any]] = {
    "peak": PEAK,
    "time_above": {"depth": UNKEPT, "d": {"derive": "time_above", "from": "depth", "above": 0.1}},
    "at_peak": {
        "depth": UNKEPT,
        "u": UNKEPT,
        "d": {"derive": "at_peak", "from": "u", "peak_of": "depth"},
    },
    "hazard": {
        "depth": UNKEPT,
        "u": UNKEPT,
        "h": UNKEPT | {"expression": "depth * (u + 0.5)"},
        "d": {"derive": "peak", "from": "h"},
    },
    "area": {"depth": UNKEPT, "d": {"total": "cell_area * (depth > 0.1)"}},
}


def in_python(cluster: Cluster, cells: int) -> float:
    values, seconds = np.random.default_rng(0).random(cells), []
    with quorra.attach(np.arange(cells), dir=cluster.dir, run=3) as run:
        for moment in run.times:
            began = time.perf_counter()
            run.send_at("depth", moment, values)
            seconds.append(time.perf_counter() - began)
    return float(np.median(seconds))


def measure(home: Path) -> None:
    ways = {}
    for language, by in ("cpp", "step"), ("cpp", "time"), ("f90", "time"):
        (folder := home / f"{language}-{by}").mkdir()
        source = Path(__file__).resolve().with_name(f"sends.{language}")
        ways[folder.name] = [
            str(compile_solver(str(source), folder, "-O2", *["-std=c++20"] * (language == "cpp"))),
            by,
        ]
    for name, fields in CASES.items():
        for cells in 2000, 4_000_000:
            study = {
                "cells": cells,
                "steps": 100,
                "time": {"step": 1},
                "fields": fields,
                "mesh": {"shape": [cells // 100, 100]},
            }
            with Cluster(home / f"{name}-{cells}", study) as cluster:
                seconds = {}
                cluster.up()
                for run, way in enumerate([*ways][: 3 if fields is PEAK else 2]):
                    settings = os.environ | {"QUORRA_DIR": str(cluster.dir), "QUORRA_RUN": str(run)}
                    seconds[way] = float(
                        subprocess.check_output([*ways[way], str(cells)], env=settings)
                    )
                if fields is PEAK:
                    seconds["python-time"] = in_python(cluster, cells)
                print(
                    name,
                    cells,
                    {way: f"{1e6 * it:.1f} us" for way, it in seconds.items()},
                    flush=True,
                )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        measure(Path(scratch))
