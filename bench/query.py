"""How long maps take under full ingest, and what viewers cost the ingest."""

import dataclasses
import random
import time
from typing import Any, Callable, Optional

import numpy as np

from harness import Figures, Study, Viewers, Workload, note, percentile, run_benchmark
from harness.workload import WrongAnswer
from support.reference import PERCENTILES, reference_maps

_WARM_UP_RUNS = 64
_CHECKED_PER_ANSWER = 16
_WINDOW_CELLS = 100_000
_SCREEN_CELLS = 1_000_000
_SETTLING_S = 1.5  # a viewer first asks after about a second
_CHANGING_S = 0.5  # allowed for the last answers of a turn


@dataclasses.dataclass(frozen=True)
class QueryWorkload(Workload):
    viewers: int = 16
    phase_s: float = 12
    rounds: int = 12
    turn_s: float = 4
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
    """The share of its rate that ingest keeps while viewers watch.

    The rate drifts, with the study's age and the machine's mood. So one unbroken ingest goes
    through many short turns, each kind once a round, in random order. The control is a second kind
    with no viewers, whose share shows what the method makes of no difference.
    """
    screen = f"0:{workload.cells}:{max(1, workload.cells // _SCREEN_CELLS)}"
    kinds: dict[str, Optional[Figures]] = {
        "nobody": None,
        "control": None,
        "viewers": {"statistics": "p5,p50,p95", "cells": screen},
        "whole_map_viewers": {},
    }
    turns: dict[str, list[tuple[float, float]]] = {kind: [] for kind in kinds}
    waits: dict[str, list[float]] = {kind: [] for kind in kinds}
    seconds = workload.rounds * len(kinds) * (_SETTLING_S + workload.turn_s + _CHANGING_S)
    hosts = study.start_runs(stop_after=seconds)
    deadline = time.time() + seconds
    while time.time() + len(kinds) * (_SETTLING_S + workload.turn_s + _CHANGING_S) <= deadline:
        for kind, request in random.sample(list(kinds.items()), len(kinds)):
            viewers = Viewers(study, 0 if request is None else workload.viewers, **request or {})
            time.sleep(_SETTLING_S)
            began = time.time()
            time.sleep(workload.turn_s)
            turns[kind].append((began, time.time()))
            waits[kind].append(viewers.stop().get("map_p99_s", 0))
    attempts = study.wait_for(hosts)

    # Runs are acknowledged in batches, so each batch is spread over the time since the last.
    batches: dict[int, list[float]] = {}
    for attempt in attempts.counted:
        batches.setdefault(attempt["epoch"], []).append(attempt["ended"])
    times = [min(batches[epoch]) for epoch in sorted(batches)]
    counts = np.cumsum([len(batches[epoch]) for epoch in sorted(batches)])
    rates = {
        kind: np.diff(np.interp(spans, times, counts)).ravel() / np.diff(spans).ravel()
        for kind, spans in turns.items()
    }
    alone = rates.pop("nobody")
    figures: Figures = {"runs_per_s": alone.mean(), "rounds": len(alone)}
    for kind, rate in rates.items():
        share = rate.mean() / alone.mean()
        error = (rate - share * alone).std(ddof=1) / len(alone) ** 0.5 / alone.mean()
        figures[f"ingest_share_with_{kind}"] = share
        figures[f"ingest_share_with_{kind}_standard_error"] = error
        if kinds[kind] is not None:
            figures[f"{kind}_map_p99_s"] = max(waits[kind])
    return figures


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
        measure, QueryWorkload(runs=60_000, cells=8_000_000, steps=2, ranks=4, concurrency=32)
    )
