"""What a million attempts cost each server, a takeover and a restart, on a mesh of no size.

Most are claimed and given up, which takes a minute. With --counted 1000000 all are real runs.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, Callable

import psutil

from harness import Figures, Study, Workload, note, run_benchmark
from harness.workload import WrongAnswer
from support.viewer import Viewer

_BATCH = 1000


@dataclass(frozen=True)
class LongLedger(Workload):
    counted: int = 2000


def give_up(api: Viewer, runs: range) -> None:
    attempts = [{"run": run, "attempt": 1} for run in runs]
    api.json("/v1/claims", {"claims": [{**each, "owner": "mine"} for each in attempts]})
    reason = f"batch {runs.start}"
    fences = [{**each, "reason": reason, "counts": False} for each in attempts]
    api.json("/v1/fences", {"fences": fences})


def history(study: Study) -> list[Any]:
    """Some of all that can be asked about the past."""
    runs = study.workload.runs
    return [
        study.api.json("/v1/epochs"),
        study.api.json(f"/v1/attempts?cursor={runs - _BATCH}")["ended"],
        *(study.api.json(f"/v1/runs/{run}") for run in range(0, runs, runs // 200 + 1)),
    ]


def resident_bytes(study: Study, role: str) -> int:
    return max(psutil.Process(n["pid"]).memory_info().rss for n in study.cluster.nodes(role))


def seconds_until_serving(study: Study, action: Callable[[], object]) -> float:
    began = time.monotonic()
    action()
    url = study.cluster.wait_for(lambda status: True, "a leader")["url"]
    seconds = time.monotonic() - began
    study.api = Viewer(study.cluster, url, patience=120)
    study.cluster.wait_until_healthy()
    study.meter.find_processes()
    study.meter.sample()
    return seconds


def measure(workload: LongLedger) -> Figures:
    with Study(workload, {"server": {"coordinators": 2}}) as study:
        figures: Figures = {"new_rank_bytes": resident_bytes(study, "rank")}
        study.play(range(workload.counted))
        rest = range(workload.counted, workload.runs)
        batches = [rest[first : first + _BATCH] for first in range(0, len(rest), _BATCH)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda runs: give_up(study.api, runs), batches))
        before = history(study)
        figures |= {
            "planned_rank_bytes": study.planned_rank_bytes(),
            "rank_bytes": resident_bytes(study, "rank"),
            "coordinator_bytes": resident_bytes(study, "coordinator"),
            "ledger_file_bytes": max(f.stat().st_size for f in study.cluster.dir.rglob("marks")),
        }

        note("Killing the leader, and then starting the study again")
        leader = study.cluster.leader()["pid"]
        figures["takeover_s"] = seconds_until_serving(
            study, lambda: os.kill(leader, signal.SIGKILL)
        )
        after_takeover = history(study)
        study.cluster.down()
        figures["restart_s"] = seconds_until_serving(study, study.cluster.up)
        if not before == after_takeover == history(study):
            raise WrongAnswer("the study's history has changed")
        for runs in batches[::10]:
            [attempt] = study.api.json(f"/v1/runs/{runs[-1]}")["attempts"]
            if (attempt["owner"], attempt["reason"]) != ("mine", f"batch {runs.start}"):
                raise WrongAnswer(f"an attempt has become {attempt}")
        for role in "rank", "coordinator", "etcd":
            figures[f"{role}_peak_bytes"] = max(u.peak_bytes for u in study.meter.usages(role))
        return {**figures, **study.check()}


if __name__ == "__main__":
    run_benchmark(
        measure, LongLedger(runs=1_000_000, cells=64, steps=2, ranks=3, threads=1, checked_pairs=64)
    )
