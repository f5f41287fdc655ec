"""Ten times Lockgate's ranks and shards on one machine, with a small mesh, at a run a second.
It shows what grows with their number: when all is well, and with one rank always paused.

With --records it only reports on such a study on separate machines, and with --beside on a smaller
one too, as bench/machines/README.md tells.
"""

import random
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from harness import Figures, Study, Viewers, Workload, note, percentile, run_benchmark
from lockgate import (
    Records,
    check_history,
    check_values,
    cpu_s_by_role,
    resource_figures,
    server_cpu_s,
    stated_error_figures,
)
from tail import read_outages


@dataclass(frozen=True)
class ManyRanks(Workload):
    seconds: float = 30  # of each run
    calm_s: float = 45
    pause_s: float = 15
    records: str = ""
    beside: str = ""


def cores_during(study: Study, seconds: float) -> dict[str, float]:
    study.meter.sample()
    before, began = study.meter.cpu_s_by_role(), time.time()
    time.sleep(seconds)
    study.meter.sample()
    after, taken = study.meter.cpu_s_by_role(), time.time() - began
    return {role: (after[role] - before[role]) / taken for role in after}


def waits_by_fault(records: Records) -> Figures:
    """Each run is put down to the last fault that began before it was acknowledged."""
    waits = defaultdict(list)
    for attempt in records.attempts.counted:
        earlier = [fault["fault"] for fault in records.faults if fault["time"] < attempt["ended"]]
        waits[earlier[-1] if earlier else "none yet"].append(attempt["finish"]["seconds"])
    return {
        name: {
            "faults": sum(fault["fault"] == name for fault in records.faults),
            "runs": len(times),
            "runs_over_3_s": sum(seconds > 3 for seconds in times),
            "ack_p50_s": percentile(times, 50),
            "ack_max_s": max(times),
        }
        for name, times in waits.items()
    }


def report(folder: Path) -> Figures:
    records = Records(folder)
    attempts, violations = records.attempts, list[str]()
    began, wall_s = attempts.began, attempts.ended - attempts.began
    checked = check_values(records, violations) | stated_error_figures(records, violations)
    checked |= check_history(records, violations)
    for violation in violations[:20]:
        note(violation)

    cpu_s = cpu_s_by_role(records, began, attempts.ended)
    minutes = [
        cpu_s_by_role(records, t, t + 60) for t in range(int(began), int(attempts.ended), 60)
    ]
    values = len(attempts.counted) * records.workload.values_per_run
    reads = [read for read in records.lines("reads") if began < read["asked"] < attempts.ended]
    statuses = [s for s in records.answered("status") if began < s["heard"] < attempts.ended]
    troubled = [s for s in statuses if s["nodes"] or s["late_shards"] or not s["fully_replicated"]]
    return {
        "correct": not violations,
        **{key: getattr(records.workload, key) for key in ("ranks", "cells", "steps")},
        "runs": len(records.manifest),
        "violations": len(violations),
        "wall_s": wall_s,
        **attempts.figures(),
        "waits_by_fault": waits_by_fault(records),
        "coordinator_cores": cpu_s["coordinator"] / wall_s,
        "coordinator_cores_by_minute": [minute.get("coordinator", 0) / 60 for minute in minutes],
        "longest_read_outage_s": max(
            wait
            for asked, wait in read_outages(records.lines("reads"))
            if asked <= reads[-1]["asked"]
        ),
        "server_ns_per_value": 1e9 * server_cpu_s(cpu_s) / values,
        "cores": {role: spent / wall_s for role, spent in cpu_s.items()},
        "share_of_statuses_with_trouble": len(troubled) / len(statuses),
        **checked,
        **resource_figures(records),
    }


def measure(workload: ManyRanks) -> Figures:
    if workload.records:
        beside = {"beside": report(Path(workload.beside))} if workload.beside else {}
        figures = report(Path(workload.records)) | beside
        return figures | {"correct": all(each["correct"] for each in (figures, *beside.values()))}
    with Study(workload, show_progress=False) as study:
        study.meter.stop()  # sampling so many processes four times a second would take a core
        idle = cores_during(study, 10)
        hosts = study.start_runs(rate=1, seconds=workload.seconds)
        study.wait_for_acknowledged(5)
        viewers, calm_from = Viewers(study, 1), time.time()
        note("Calm")
        calm = cores_during(study, workload.calm_s)
        calm_until, troubled, dice = time.time(), [], random.Random(workload.seed)
        while len(study.attempts().counted) < workload.runs - workload.pause_s:
            victim = f"rank-{dice.randrange(workload.ranks)}"
            note(f"Pausing {victim}")
            with study.cluster.paused(victim):
                troubled.append(cores_during(study, workload.pause_s))
        attempts = study.wait_for(hosts)
        seen = viewers.stop()
        return {
            "ranks": workload.ranks,
            "coordinator_cores": max(cores["coordinator"] for cores in [calm, *troubled]),
            "idle_cores": idle,
            "calm_cores": calm,
            "calm_cores_per_rank": calm["rank"] / workload.ranks,
            "calm_ack_p99_s": percentile(attempts.ending(calm_from, calm_until).ack_times(), 99),
            **attempts.figures(),
            **seen,
            **study.check(),
        }


if __name__ == "__main__":
    # A rank needs 65,536 series to have 16 shards. One disk could not sync for 480 machines.
    run_benchmark(
        measure,
        ManyRanks(
            runs=120,
            cells=480 * 8192,
            steps=8,
            ranks=480,
            concurrency=40,
            family="mostly-dry",
            threads=1,
            staging_mb=20,
            scratch="/dev/shm",
        ),
    )
