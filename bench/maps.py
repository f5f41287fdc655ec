"""What reading costs: a first map, a watched one, one cell's series and an export.

Each of --rounds adds its share of the runs, so the logs have many lengths. It then reads a step
that nobody has read, and reads that again after each of a few more runs. Nothing is committed
while a read is timed. Compare --absolute-error 0.01 with --error 2 on the same values."""

import dataclasses
import random
import time
from collections import defaultdict
from typing import Any, Callable

import numpy as np
import psutil

import quorra
from harness import Figures, Study, Workload, note, run_benchmark


@dataclasses.dataclass(frozen=True)
class Maps(Workload):
    rounds: int = 8
    refreshes: int = 4
    runs_between: int = 3  # two refreshes
    statistics: str = "p5,p50,p95"
    export: bool = True


class Stopwatch:
    """The wall time and the ranks' CPU time of each kind of read."""

    def __init__(self, study: Study) -> None:
        self._ranks = [psutil.Process(node["pid"]) for node in study.cluster.nodes("rank")]
        self.wall: dict[str, list[float]] = defaultdict(list)
        self.cpu: dict[str, list[float]] = defaultdict(list)

    def _cpu_s(self) -> float:
        return float(sum(sum(rank.cpu_times()[:2]) for rank in self._ranks))

    def wait_until_idle(self) -> None:
        while True:
            before = self._cpu_s()
            time.sleep(0.2)
            if self._cpu_s() - before < 0.025:
                return

    def time(self, name: str, read: Callable[[], Any]) -> None:
        self.wait_until_idle()
        cpu, began = self._cpu_s(), time.monotonic()
        read()
        self.wall[name].append(time.monotonic() - began)
        self.cpu[name].append(self._cpu_s() - cpu)


def one_round(study: Study, workload: Maps, watch: Stopwatch, runs: range) -> None:
    later = workload.refreshes * workload.runs_between
    study.play(runs[:-later])
    step = runs.start // len(runs) * 3 % workload.steps

    def whole_map() -> None:
        study.api.maps(statistics=workload.statistics, steps=step)

    watch.time("first_map", whole_map)
    for first in runs[-later :: workload.runs_between]:
        study.play(range(first, first + workload.runs_between))
        watch.time("watched_map", whole_map)
    cells = random.sample(range(workload.cells), 2)
    watch.time("series", lambda: study.api.maps(cells=cells[0], planes="estimate,lower,upper"))
    maps = quorra.open(study.cluster.dir)
    watch.time("python_series", lambda: maps.depth.isel(cell=cells[1]).values)
    note(f"{runs.stop} runs: { {name: round(all[-1], 3) for name, all in watch.wall.items()} }")


def measure(workload: Maps) -> Figures:
    with Study(workload) as study:
        watch = Stopwatch(study)
        each = workload.runs // workload.rounds
        for first in range(0, workload.rounds * each, each):
            one_round(study, workload, watch, range(first, first + each))
        figures = study.check()
        if workload.export:
            watch.time(
                "export",
                lambda: study.cluster.quorra("export", study.home / "maps.nc", "--without-values"),
            )
    for name, times in watch.wall.items():
        figures |= {f"{name}_s": np.mean(times), f"{name}_longest_s": max(times)}
        series = workload.cells * (workload.steps if name == "export" else 1)
        if "series" not in name:
            figures[f"{name}_cpu_ns_per_series"] = 1e9 * np.mean(watch.cpu[name]) / series
    return figures


if __name__ == "__main__":
    run_benchmark(
        measure, Maps(runs=4000, cells=334_000, steps=16, ranks=2, concurrency=8, family="valley")
    )
