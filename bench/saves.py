"""How long it takes to save a whole run with its peak, and to resume it, in each language.

Each of --shapes is cells x steps. `disk_ms` is a plain write and sync of as many bytes."""

import os
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from harness import Figures, run_benchmark
from harness.workload import WrongAnswer
from library import build
from support.cluster import BUILD, Cluster

import quorra


@dataclass(frozen=True)
class Options:
    shapes: str = "1000x10,64x10000,2000000x10"
    languages: str = "c,cpp,f90,py"
    repeats: int = 3
    scratch: str = str(BUILD)


def plain_write(file: Path, size: int) -> float:
    contents, began = b"1" * size, time.monotonic()
    with open(file, "wb", buffering=0) as stream:
        stream.write(contents)
        os.fsync(stream.fileno())
    return time.monotonic() - began


def play(cluster: Cluster, run: int, command: list[str]) -> list[float]:
    folder, cells = cluster.home / "restart", cluster.study["cells"]
    settings = {"DIR": cluster.dir, "RUN": run, "RESTART_DIR": folder}
    environment = cluster.environment | {f"QUORRA_{k}": str(v) for k, v in settings.items()}
    jobs = [subprocess.check_output([*command, str(cells)], env=environment) for _ in range(2)]
    disk = plain_write(folder / "plain", sum(file.stat().st_size for file in folder.glob("*/*")))
    shutil.rmtree(folder)
    return [*map(float, jobs), disk]


def measure(options: Options) -> Figures:
    figures = {}
    with tempfile.TemporaryDirectory(prefix="bench-", dir=options.scratch) as folder:
        home, languages = Path(folder), options.languages.split(",")
        commands = [build(language, home, "saved") for language in languages] * options.repeats
        for shape in options.shapes.split(","):
            cells, steps = map(int, shape.split("x"))
            fields = {"depth": {}, "peak": {"derive": "peak", "from": "depth"}}
            study = {"cells": cells, "steps": steps, "runs": {"count": len(commands)}}
            with Cluster(home / shape, study | {"fields": fields}) as cluster:
                cluster.up()
                times = [play(cluster, run, command) for run, command in enumerate(commands)]
                maps, cell = quorra.open(cluster.dir), np.arange(cells)
                for found in maps["depth_max"][0], maps["peak_min"] - (steps - 1):
                    if not np.array_equal(found, cell):
                        raise WrongAnswer("the maps are not those of the values that were saved")
            for index, language in enumerate(languages):
                medians = 1e3 * np.median(times[index :: len(languages)], axis=0)
                names = "save_ms", "resume_ms", "disk_ms"
                figures[f"{shape}, {language}"] = dict(zip(names, medians))
    return {"cases": figures}


if __name__ == "__main__":
    run_benchmark(measure, Options())
