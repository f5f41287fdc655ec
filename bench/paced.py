"""Values for each CPU-second of the whole server, over a study in which one run ends each second.

A quick trial: --runs 200 --cells 100000 --concurrency 30 --windows 100 --window-s 20 --no-pin
"""

import os
import threading
import time
from dataclasses import dataclass
from typing import Any

import numpy as np

import quorra
from harness import Figures, Study, Workload, note, percentile, run_benchmark
from harness.melissa import time_melissa
from harness.sink import sink_values_per_cpu_s
from harness.timetable import STRETCH, Timetable, steps_of
from harness.workload import WrongAnswer
from support.cluster import wait_until

_WARM_UP = 40  # runs, which hold the estimator's own warm-up and what ends it
_IDLE_S = 10
_MEASURABLE_S = 1  # of processor time, beside what idle ranks spend meanwhile
# Runs foretell their ends from their last steps, which must therefore not be hurried ones.
_LEAD_IN_S = 3 * STRETCH


@dataclass(frozen=True)
class Paced(Workload):
    windows: str = "300,1000,3500"  # where they open, in runs; two more cover the study's start
    window_s: int = 60
    melissa: str = ""  # the folder that holds its bin/melissa-server and lib/libmelissa.so
    sink: bool = True


class _Solvers:
    """Each run in flight is a thread of this process."""

    def __init__(self, study: Study) -> None:
        self.acknowledged: list[int] = []
        self.ack_times: list[float] = []
        self._study = study
        self._cell_ids = np.arange(study.workload.cells)
        self._failure = ""

    def start(self, run: int) -> threading.Semaphore:
        cue = threading.Semaphore(0)
        threading.Thread(target=self._solve, args=[run, cue], daemon=True).start()
        return cue

    def counted(self) -> int:
        if self._failure:
            raise WrongAnswer(self._failure)
        return len(self.acknowledged)

    def _solve(self, run: int, cue: threading.Semaphore) -> None:
        try:
            with quorra.attach(self._cell_ids, dir=self._study.cluster.dir, run=run) as attempt:
                for step, values in enumerate(steps_of(self._study.workload.ensemble, run, cue)):
                    began = time.monotonic()
                    attempt.send("depth", step, values)
            self.ack_times.append(time.monotonic() - began)
            self.acknowledged.append(run)
        except quorra.QuorraError as error:
            self._failure = f"run {run} was lost, though nothing failed: {error}"


@dataclass(frozen=True)
class _Reading:
    runs: int
    cpu_s: dict[str, float]  # by role
    totals: dict[str, int]
    checkpoint_cpu_s: float  # of the threads that write, read and store checkpoints


def _cpu_s_by_role(study: Study) -> dict[str, float]:
    study.meter.sample()
    return study.meter.cpu_s_by_role()


def _spent(before: dict[str, float], after: dict[str, float], per: float) -> dict[str, float]:
    return {role: (after[role] - before.get(role, 0)) / per for role in after}


def _window(before: _Reading, after: _Reading, solvers: _Solvers, seconds: int) -> Figures:
    runs = after.runs - before.runs
    figures = {
        "runs": [before.runs, after.runs],
        "kept_pace": abs(runs - seconds) <= 1,
        "cpu_s_per_run": _spent(before.cpu_s, after.cpu_s, runs),
        "checkpoints": after.totals["checkpoints"] - before.totals["checkpoints"],
        "checkpoint_cpu_s_per_run": (after.checkpoint_cpu_s - before.checkpoint_cpu_s) / runs,
        "ack_p50_s": percentile(solvers.ack_times[before.runs : after.runs], 50),
        "ack_max_s": percentile(solvers.ack_times[before.runs : after.runs], 100),
    }
    note(f"{figures}")
    return figures


def _weights(windows: list[Figures], runs: int) -> list[float]:
    """The share of the study that each window stands for. The first stands for itself. After it, a
    run's cost is taken to be linear in 1/n between the windows' middles, as the estimator's is."""
    warm_up = windows[0]["runs"][1]
    middles = [-2 / sum(window["runs"]) for window in windows[1:]]
    later = -1 / np.arange(warm_up + 0.5, runs)
    shares = [np.interp(later, middles, one).sum() for one in np.eye(len(middles))]
    return [share / runs for share in [warm_up, *shares]]


def _await_checkpoints(study: Study) -> None:
    """At the real pace a log is counted when it falls due. A hurried rank would let it grow to
    twice the length, and so write fewer checkpoints than a real study does."""

    def has_no_draft() -> bool:
        names = (name for _, _, names in os.walk(study.cluster.dir) for name in names)
        return not any(name.endswith("new.checkpoint") for name in names)

    wait_until(has_no_draft, "the checkpoints that are due", 600)


def _play(study: Study, workload: Paced, solvers: _Solvers) -> tuple[list[Figures], Figures]:
    openings = [int(opening) for opening in workload.windows.split(",") if opening]
    assert all(each % STRETCH == 0 for each in [*openings, workload.window_s])
    size = workload.runs, workload.steps, workload.concurrency, workload.seed
    timetable = Timetable(*size, solvers.start, solvers.counted)

    def hurry_to(second: int) -> None:
        timetable.hurry_to(second, rest=lambda: _await_checkpoints(study))

    def read() -> _Reading:
        checkpoints = study.meter.rank_cpu_s_by_thread().get("checkpoint", 0)
        return _Reading(solvers.counted(), _cpu_s_by_role(study), study.rank_totals(), checkpoints)

    # The first window also pays for all before it, such as the first touch of staging's pages.
    start = read()
    timetable.hurry_to(0)
    wait_until(lambda: _cores_over(study, 1)["rank"] < 0.2, "the runs to catch up", 600)
    timetable.resume_at(0)
    timetable.pace_to(_WARM_UP)
    warm = before = read()
    windows = [_window(start, warm, solvers, _WARM_UP)]
    for opening in [_WARM_UP, *openings]:
        if opening > before.runs + _LEAD_IN_S + STRETCH:
            hurry_to(opening - _LEAD_IN_S)
        if opening > _WARM_UP:
            timetable.pace_to(opening)
            before = read()
        timetable.pace_to(opening + workload.window_s)
        windows.append(_window(before, after := read(), solvers, workload.window_s))
        before = after
    hurry_to(workload.runs)
    ended = read()
    study.wait_until_idle()  # by when a binned field's last logs have been counted
    after = read()
    closing_s = after.cpu_s["rank"] - ended.cpu_s["rank"]
    counting_s = after.checkpoint_cpu_s - ended.checkpoint_cpu_s
    values = after.runs * workload.values_per_run
    received = after.totals["bytes_received"] - warm.totals["bytes_received"]
    return windows, {
        "wire_bytes_per_value": received / ((after.runs - warm.runs) * workload.values_per_run),
        "checkpoints_per_run": after.totals["checkpoints"] / after.runs,
        "checkpoint_cpu_s_per_run": ended.checkpoint_cpu_s / after.runs,
        "closing_cpu_s_per_run": closing_s / after.runs,
        # Other threads send, receive and delete checkpoints. At the close they do nothing else.
        "checkpoint_overhead": closing_s / counting_s if counting_s > _MEASURABLE_S else 1,
        "hurried_values_per_server_cpu_s": values / sum(after.cpu_s.values()),
    }


def _cores_over(study: Study, seconds: float) -> dict[str, float]:
    before = _cpu_s_by_role(study)
    time.sleep(seconds)
    return _spent(before, _cpu_s_by_role(study), seconds)


def _weighted_p99(samples: list[list[float]], weights: list[float]) -> float:
    times = np.concatenate(samples)
    each = np.concatenate([np.full(len(s), w / len(s)) for s, w in zip(samples, weights)])
    order = np.argsort(times)
    return float(times[order][np.searchsorted(np.cumsum(each[order]), 0.99)])


def _time_quorra(workload: Paced) -> Figures:
    changes: dict[str, Any] = {"runs": {"concurrency": 2 * workload.concurrency}}
    with Study(workload, changes, show_progress=False) as study:
        solvers = _Solvers(study)
        windows, figures = _play(study, workload, solvers)
        idle = _cores_over(study, _IDLE_S)
        peak_bytes = max(use.peak_bytes for use in study.meter.usages("rank"))
        checked = study.check(solvers.acknowledged)

    weights = _weights(windows, workload.runs)
    cores = {
        role: sum(w * window["cpu_s_per_run"][role] for w, window in zip(weights, windows))
        for role in idle
    }
    # A window has only a few checkpoints, by chance, and they are half of a binned field's cost.
    # So the whole study's take their place, and the work that was left at its end is added.
    in_windows = np.dot(weights, [window["checkpoint_cpu_s_per_run"] for window in windows])
    missed = figures["checkpoint_cpu_s_per_run"] - float(in_windows)
    cores["rank"] += missed * figures["checkpoint_overhead"] + figures["closing_cpu_s_per_run"]
    acks = [solvers.ack_times[slice(*window["runs"])] for window in windows]
    return {
        "windows": [{**window, "weight": weight} for window, weight in zip(windows, weights)],
        **checked,
        "cores": cores,
        "idle_cores_by_role": idle,
        "checkpoint_cpu_s_per_run_in_windows": float(in_windows),
        **figures,
        "kept_pace": all(window["kept_pace"] for window in windows),
        "values_per_server_cpu_s": workload.values_per_run / sum(cores.values()),
        "coordination_cores": sum(cores.values()) - cores["rank"],
        "idle_cores": sum(idle.values()),
        "rank_peak_bytes": peak_bytes,
        "disk_peak_bytes": study.meter.disk_peak_bytes,
        "ack_p99_s": _weighted_p99(acks, weights),
    }


def measure(workload: Paced) -> Figures:
    peers: Figures = {}
    if workload.sink:
        peers["sink_values_per_cpu_s"] = sink_values_per_cpu_s()
    if workload.melissa:
        peers["melissa"] = time_melissa(workload.melissa, workload, workload.window_s)
        note(f"Melissa: {peers['melissa']}")
    figures = {**_time_quorra(workload), **peers}
    rate = figures["values_per_server_cpu_s"]
    if workload.sink:
        figures["share_of_sink"] = rate / peers["sink_values_per_cpu_s"]
    if workload.melissa:
        figures["over_melissa"] = rate / peers["melissa"]["values_per_server_cpu_s"]
    return figures


if __name__ == "__main__":
    run_benchmark(
        measure, Paced(runs=4000, cells=2 * 167_000, steps=120, ranks=2, threads=4, pin=True)
    )
