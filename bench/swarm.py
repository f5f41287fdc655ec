"""A million runs from a table, through the launcher, while the leader and the ranks are killed.

Each run is a process. By default as many go at once as the machine's process ids allow, up to
10,000, and each lasts long enough that `rate` of them end each second. For a few minutes' trial,
give --runs 20000 --concurrency 500.
"""

import itertools
import json
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Iterator

import numpy as np
import psutil

from harness import Figures, Study, Workload, note, run_benchmark
from harness.answers import check_answers
from harness.attempts import Attempt
from harness.hosts import HOST, solver_arguments
from harness.workload import WrongAnswer

MOST_AT_ONCE = 10_000
IDS_OF_A_RUN = 5  # its watcher, its threads, and a share of those of the runs that are finishing
SPARE_IDS = 3000


@dataclass(frozen=True)
class Swarm(Workload):
    rows: int = 1_000_000  # of the table, or --runs if those are more
    rate: float = 200
    kill_every_s: float = 120  # the leader and a rank take turns


def room_for_runs() -> int:
    ids = int(Path("/proc/sys/kernel/pid_max").read_text())
    in_use = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
    return min(MOST_AT_ONCE, (ids - in_use - SPARE_IDS) // IDS_OF_A_RUN)


def write_table(file: Path, workload: Swarm) -> None:
    """Each run takes its length from its row."""
    rows = np.random.default_rng(workload.seed).random((max(workload.rows, workload.runs), 5))
    rows[:, 0] = (rows[:, 0] + 0.5) * workload.concurrency / workload.rate
    np.savetxt(file, rows, fmt="%.6f", delimiter=",", header="seconds,b,c,d,e", comments="")


def attempts_in(record: Path) -> Iterator[Attempt]:
    """One at a time, since a million would take gigabytes."""
    with open(record) as lines:
        yield from map(json.loads, lines)


def run_under_faults(study: Study, workload: Swarm) -> Figures:
    """Returns once `quorra run` has ended."""
    cluster, kills = study.cluster, 0
    victims = itertools.cycle(name for n in range(workload.ranks) for name in ("", f"rank-{n}"))
    peaks: dict[str, int] = {}
    running = cluster.start_run()
    next_kill = time.monotonic() + workload.kill_every_s
    while running.poll() is None:
        time.sleep(min(5, workload.kill_every_s))
        status = cluster.status()
        if not status["serving"]:
            continue
        for node in status["nodes"]:
            try:
                resident = psutil.Process(node["pid"]).memory_info().rss if node["running"] else 0
            except psutil.NoSuchProcess:
                continue
            peaks[node["role"]] = max(peaks.get(node["role"], 0), resident)
        if time.monotonic() >= next_kill and status["committed"] < workload.runs:
            victim = next(victims) or status["leader"]
            note(f"  {status['committed']} runs have counted. Killing {victim}")
            cluster.kill(victim)
            kills, next_kill = kills + 1, time.monotonic() + workload.kill_every_s
    if running.returncode:
        raise WrongAnswer(f"`quorra run` ended with {running.returncode}: {cluster.log_tails(8)}")
    return {"kills": kills, "most_resident_bytes": peaks}


def measure(workload: Swarm) -> Figures:
    workload = replace(workload, concurrency=workload.concurrency or room_for_runs())
    study = Study(workload, {"design": {"table": "table.csv"}}, show_progress=False)
    record = study.home / "swarm.jsonl"
    write_table(study.home / "table.csv", workload)
    command = [HOST, *solver_arguments(workload, record=record, seconds="{seconds}")]
    study.cluster.revise({"runs": {"command": command}, "server": {"coordinators": 2}})
    began = time.time()
    try:
        figures = run_under_faults(study, workload)
    finally:
        study.cluster.close()
    counted, spans = [], []
    for attempt in attempts_in(record):
        spans.append((attempt["attach"]["began"], attempt["ended"]))
        if attempt["outcome"] == "counted":
            counted.append((attempt["run"], attempt["ended"]))
    starts, ends = np.sort(np.array(spans), axis=0).T
    acknowledged = np.sort([when for _, when in counted])
    if sorted(run for run, _ in counted) != list(range(workload.runs)):
        raise WrongAnswer(f"{len(counted)} acknowledgments are not one for each run")
    with study:
        return {
            "runs_per_s": len(counted) / (acknowledged[-1] - starts[0]),
            "first_start_s": starts[0] - began,
            "concurrency": workload.concurrency,
            "most_at_once": int(np.max(1 + np.arange(starts.size) - np.searchsorted(ends, starts))),
            "longest_pause_s": float(np.diff(acknowledged).max(initial=0)),
            "attempts_lost": len(spans) - len(counted),
            **figures,
            **check_answers(study.api, workload, range(workload.runs)),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        Swarm(
            runs=1_000_000,
            concurrency=0,
            cells=2048,
            steps=4,
            ranks=3,
            threads=1,
            error=2,
            checked_pairs=50,
        ),
    )
