"""How long maps take under full ingest, and what viewers cost the ingest."""

import dataclasses
import random
import statistics
import time
from typing import Any, Callable

import numpy as np

from harness import Figures, Study, Viewers, Workload, note, percentile, run_benchmark
from harness.workload import WrongAnswer
from support.reference import PERCENTILES, reference_maps

_WARM_UP_RUNS = 64
_CHECKED_PER_ANSWER = 16
_WINDOW_CELLS = 100_000
_SCREEN_CELLS = 1_000_000


@dataclasses.dataclass(frozen=True)
class QueryWorkload(Workload):
    viewers: int = 16
    phase_s: float = 12
    rounds: int = 2
    series_cells: int = 40_000  # the mesh of a second study, which has many steps
    series_steps: int = 120


def _check(workload: Workload, manifest: list[int], cells: Any, steps: Any, served: Any) -> None:
    values = workload.ensemble.values(manifest, cells, steps)
    study: Figures = {"estimator": workload.estimator, "precision": workload.precision}
    expected = reference_maps(values, cells, steps, planned_runs=workload.runs, **study)[0]
    if not np.array_equal(served, expected):
        raise WrongAnswer(f"cells {cells} of {len(manifest)} runs differ from the scalar estimator")


def _time_requests(
    study: Study, seconds: float, name: str, choose: Callable[[], tuple[range, range]]
) -> Figures:
    """Asks for the chosen steps and cells, one request after another, under full ingest."""
    acknowledged = len(study.attempts().counted)
    hosts = study.start_runs(stop_after=seconds)
    deadline = time.monotonic() + seconds
    study.wait_for_acknowledged(acknowledged + 1)
    times: list[float] = []
    samples = []
    while not times or time.monotonic() < deadline:
        steps, cells = choose()
        order = np.random.permutation(len(PERCENTILES))  # so that the cache is of no help
        began = time.monotonic()
        header, maps = study.api.maps(
            statistics=",".join(f"p{PERCENTILES[i]}" for i in order),
            steps=f"{steps.start}:{steps.stop}",
            cells=f"{cells.start}:{cells.stop}",
        )
        times.append(time.monotonic() - began)
        step, cell = (np.random.randint(size, size=_CHECKED_PER_ANSWER) for size in maps.shape[2:])
        served = maps[:, 0, step, cell][np.argsort(order)]
        samples.append((header["manifest"], cells.start + cell, steps.start + step, served))
        time.sleep(0.02)
    study.wait_for(hosts)
    for sample in samples:
        _check(study.workload, *sample)
    figures = {"p50_s": percentile(times, 50), "p99_s": percentile(times, 99), "count": len(times)}
    note(f"{name}: {figures}")
    return {f"{name}_{key}": value for key, value in figures.items()}


def _ingest_shares(study: Study, workload: QueryWorkload) -> Figures:
    """The share of its rate that ingest keeps, from phases with and without viewers in turn."""
    screen = f"0:{workload.cells}:{max(1, workload.cells // _SCREEN_CELLS)}"
    kinds: dict[str, Figures] = {
        "nobody": {},
        "viewers": {"statistics": "p5,p50,p95", "cells": screen},
        "whole_map_viewers": {},
    }
    rates: dict[str, list[float]] = {kind: [] for kind in kinds}
    figures: Figures = {}
    for turn in range(workload.rounds):
        for kind in reversed(kinds) if turn % 2 else kinds:
            viewers = Viewers(study, 0 if kind == "nobody" else workload.viewers, **kinds[kind])
            rates[kind].append(study.throughput(workload.phase_s))
            for key, value in viewers.stop().items():
                figures.setdefault(f"{kind}_{key}", []).append(value)
    alone = statistics.mean(rates["nobody"])
    for kind in list(kinds)[1:]:
        figures[f"ingest_share_with_{kind}"] = statistics.mean(rates[kind]) / alone
    return {**figures, "runs_per_s": rates}


def _some(size: int, count: int) -> range:
    first = random.randint(0, max(0, size - count))
    return range(first, min(size, first + count))


def measure(workload: QueryWorkload) -> Figures:
    seconds, cells, steps = workload.phase_s, workload.cells, workload.steps
    with Study(workload) as study:
        study.play(range(_WARM_UP_RUNS))
        figures = {
            **_time_requests(study, 2 * seconds, "map", lambda: (_some(steps, 1), range(cells))),
            **_time_requests(
                study, seconds, "window", lambda: (_some(steps, 1), _some(cells, _WINDOW_CELLS))
            ),
            **_ingest_shares(study, workload),
            **study.check(),
        }
        totals = study.rank_totals()
        figures["replayed_share_of_reads"] = totals["reads_replayed"] / totals["reads"]
    long = dataclasses.replace(workload, cells=workload.series_cells, steps=workload.series_steps)
    with Study(long) as study:
        study.play(range(_WARM_UP_RUNS))
        figures |= _time_requests(
            study, seconds, "series", lambda: (range(long.steps), _some(long.cells, 1))
        )
        study.check()
    return figures


if __name__ == "__main__":
    run_benchmark(
        measure, QueryWorkload(runs=20_000, cells=8_000_000, steps=2, ranks=4, concurrency=32)
    )
