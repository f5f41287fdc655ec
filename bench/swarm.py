"""A million runs from a table, through the launcher, while the leader and the ranks are killed.

Each run is a process. By default as many go at once as the machine's process ids allow, up to
10,000, and each lasts long enough that `rate` of them end each second. For a few minutes' trial,
give --runs 20000 --concurrency 500. With --home and --keep, the same command goes on with a study
that was interrupted. Give `quorra pause` first and let the runs end, so that each is on record.
"""

import itertools
import json
import signal
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import psutil

from harness import Figures, Study, Workload, note, run_benchmark
from harness.answers import check_answers
from harness.hosts import HOST, solver_arguments
from harness.workload import WrongAnswer
from support.cluster import send_signal

MOST_AT_ONCE = 10_000
IDS_OF_A_RUN = 2.5  # its two threads, and a share of those of the runs that are finishing
SPARE_IDS = 3000
LOOK_EVERY_S = 15


@dataclass(frozen=True)
class Swarm(Workload):
    rows: int = 1_000_000  # of the table, or --runs if those are more
    rate: float = 200
    kill_every_s: float = 120  # the leader and a rank take turns
    home: str = ""  # by default a new folder in --scratch
    prefix: str = ""  # words before each solver's command, such as "nice"


def room_for_runs() -> int:
    ids = int(Path("/proc/sys/kernel/pid_max").read_text())
    in_use = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
    return min(MOST_AT_ONCE, int((ids - in_use - SPARE_IDS) / IDS_OF_A_RUN))


def write_table(file: Path, workload: Swarm) -> None:
    """Each run takes its length from its row."""
    rows = np.random.default_rng(workload.seed).random((max(workload.rows, workload.runs), 5))
    rows[:, 0] = (rows[:, 0] + 0.5) * workload.concurrency / workload.rate
    np.savetxt(file, rows, fmt="%.6f", delimiter=",", header="seconds,b,c,d,e", comments="")


def lines_of(record: Path) -> Iterator[dict[str, Any]]:
    """One at a time, since a million attempts would take gigabytes."""
    with open(record) as lines:
        yield from map(json.loads, lines)


def use_of_nodes(status: Figures) -> Figures:
    use = {}
    for node in filter(lambda node: node["running"], status["nodes"]):
        try:
            process = psutil.Process(node["pid"])
            use[node["name"]] = {
                "role": node["role"],
                "bytes": process.memory_info().rss,
                "cpu_s": sum(process.cpu_times()[:2]),
            }
        except psutil.NoSuchProcess:
            continue
    return use


def run_under_faults(study: Study, workload: Swarm, diary: Path) -> None:
    """Returns once `quorra run` has ended. Each look at the study adds a line to `diary`."""

    def write(**line: Any) -> None:
        with open(diary, "a") as file:
            print(json.dumps({"time": time.time(), **line}), file=file)

    cluster = study.cluster
    victims = itertools.cycle(name for n in range(workload.ranks) for name in ("", f"rank-{n}"))
    write(started=True)
    running = cluster.start_run()
    next_kill = time.monotonic() + workload.kill_every_s
    while running.poll() is None:
        time.sleep(min(LOOK_EVERY_S, workload.kill_every_s))
        status = cluster.status()
        if not status["serving"]:
            continue
        write(runs=status["runs"], nodes=use_of_nodes(status))
        if time.monotonic() >= next_kill and status["runs"]["running"] > 0:
            victim = next(victims) or status["leader"]
            note(f"  {status['committed']} runs have counted. Killing {victim}")
            for node in status["nodes"]:
                if node["name"] == victim and node["running"]:
                    send_signal(node["pid"], signal.SIGKILL)
                    write(killed=victim)
            next_kill = time.monotonic() + workload.kill_every_s
    if running.returncode:
        raise WrongAnswer(f"`quorra run` ended with {running.returncode}: {cluster.log_tails(8)}")


def figures_of_diary(diary: Path) -> Figures:
    lines = list(lines_of(diary))
    peaks: dict[str, int] = {}
    for node in (node for line in lines for node in line.get("nodes", {}).values()):
        peaks[node["role"]] = max(peaks.get(node["role"], 0), node["bytes"])
    return {
        "starts": sum("started" in line for line in lines),
        "kills": sum("killed" in line for line in lines),
        "most_resident_bytes": peaks,
    }


def figures_of_record(record: Path, began: float, runs: int) -> Figures:
    counted, spans = [], []
    for attempt in lines_of(record):
        spans.append((attempt["attach"]["began"], attempt["ended"]))
        if attempt["outcome"] == "counted":
            counted.append((attempt["run"], attempt["ended"], attempt["finish"]["seconds"]))
    ids, acknowledged, waits = np.sort(np.array(counted), axis=0).T
    if ids.tolist() != list(range(runs)):
        raise WrongAnswer(f"{len(counted)} acknowledgments are not one for each run")
    starts, ends = np.sort(np.array(spans), axis=0).T
    return {
        "runs_per_s": runs / (acknowledged[-1] - starts[0]),
        "first_start_s": starts[0] - began,
        "most_at_once": int(np.max(1 + np.arange(starts.size) - np.searchsorted(ends, starts))),
        "longest_pause_s": float(np.diff(acknowledged).max(initial=0)),
        "ack_p50_s": float(np.percentile(waits, 50)),
        "ack_p99_s": float(np.percentile(waits, 99)),
        "ack_worst_s": float(waits[-1]),
        "attempts_lost": len(spans) - len(counted),
    }


def measure(workload: Swarm) -> Figures:
    workload = replace(workload, concurrency=workload.concurrency or room_for_runs())
    study = Study(workload, show_progress=False, home=workload.home)
    record, diary = study.home / "attempts.jsonl", study.home / "diary.jsonl"
    # Unnamed files beside the study file would give each run a watcher, and three more processes.
    project = study.home / "project"
    if not project.exists():
        project.mkdir()
        write_table(project / "table.csv", workload)
    study.cluster.study_file = study.cluster.study_file.replace(project / "study.toml")
    options = solver_arguments(workload, record=record, seconds="{seconds}")
    study.cluster.revise(
        {
            "design": {"table": "table.csv"},
            "runs": {"command": [*workload.prefix.split(), HOST, *options]},
            "server": {"coordinators": 2},
        }
    )
    try:
        run_under_faults(study, workload, diary)
    finally:
        study.cluster.close()
    figures = figures_of_record(record, next(lines_of(diary))["time"], workload.runs)
    figures |= {"concurrency": workload.concurrency, **figures_of_diary(diary)}
    note(json.dumps(figures))
    with study:
        return figures | check_answers(study.api, workload, range(workload.runs))


if __name__ == "__main__":
    run_benchmark(
        measure,
        Swarm(
            runs=1_000_000,
            concurrency=0,
            cells=2048,
            steps=4,
            ranks=2,
            threads=1,
            error=2,
            checked_pairs=50,
        ),
    )
