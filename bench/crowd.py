"""The leader is killed under a crowd of runs. Is there one election, and is no run lost?"""

import os
import signal
import time
from contextlib import suppress
from dataclasses import dataclass

import psutil

from harness import Figures, Study, Workload, note, run_benchmark
from support.cluster import wait_until


@dataclass(frozen=True)
class Crowd(Workload):
    """All the runs start at once, unless `rate` paces them, and last for `seconds`. Each is a
    thread. With `cores`, the whole study has only so many."""

    rate: float = float("inf")
    seconds: float = 70
    cores: int = 0


def in_logs(study: Study, words: str) -> int:
    logs = study.cluster.dir.glob("logs/coordinator*.log")
    return sum(log.read_text().count(words) for log in logs)


def await_attached(study: Study, runs: int) -> None:
    def attached() -> bool:
        time.sleep(0.5)
        status = study.cluster.status()
        return bool((status["runs"] or {}).get("running", 0) + (status["committed"] or 0) >= runs)

    wait_until(attached, f"{runs} runs to attach", 600)


def await_return(study: Study, runs: int) -> None:
    """Until one coordinator has a descriptor for each run that is still under way."""

    def returned() -> bool:
        time.sleep(0.2)
        status = study.cluster.status()
        left = runs - (status["committed"] or 0)
        pids = [n["pid"] for n in status["nodes"] if n["role"] == "coordinator" and n["pid"]]
        with suppress(psutil.NoSuchProcess):
            return any(psutil.Process(pid).num_fds() >= left for pid in pids)
        return False

    wait_until(returned, "the runs to return", 600)


def measure(workload: Crowd) -> Figures:
    if workload.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-workload.cores :])
    at_once = min(workload.runs, workload.concurrency)
    with Study(workload, {"server": {"coordinators": 2}}) as study:
        began = time.time()
        hosts = study.start_runs(rate=workload.rate, seconds=workload.seconds)
        await_attached(study, at_once)
        figures: Figures = {"runs_at_once": at_once, "attach_s": time.time() - began}
        time.sleep(5)

        leader = study.cluster.leader()
        note(f"Killing {leader['name']}")
        os.kill(leader["pid"], signal.SIGKILL)
        killed = time.time()
        time.sleep(0.5)
        await_return(study, at_once)
        figures["return_s"] = time.time() - killed

        study.meter.find_processes()
        attempts = study.wait_for(hosts)
        figures |= {
            "elections": in_logs(study, " I elected") - 1,
            "runs_lost": attempts.figures()["runs_lost"],
            "ranks_declared_down": in_logs(study, " is down"),
            "study_s": attempts.ended - began,
            "cpu_s": study.meter.cpu_s_by_role(),
        }
        return {**figures, **study.check()}


if __name__ == "__main__":
    run_benchmark(
        measure,
        Crowd(runs=10_000, concurrency=10_000, cells=2048, steps=20, ranks=2, threads=1),
    )
