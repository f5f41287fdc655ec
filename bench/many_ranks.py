"""Ten times Lockgate's ranks and shards on one machine, with a small mesh, at a run a second.
It shows what grows with their number: when all is well, and with one rank always paused."""

import random
import time
from dataclasses import dataclass

from harness import Figures, Study, Viewers, Workload, note, percentile, run_benchmark


@dataclass(frozen=True)
class ManyRanks(Workload):
    seconds: float = 30  # of each run
    calm_s: float = 45
    pause_s: float = 15


def cores_during(study: Study, seconds: float) -> dict[str, float]:
    study.meter.sample()
    before, began = study.meter.cpu_s_by_role(), time.time()
    time.sleep(seconds)
    study.meter.sample()
    after, taken = study.meter.cpu_s_by_role(), time.time() - began
    return {role: (after[role] - before[role]) / taken for role in after}


def measure(workload: ManyRanks) -> Figures:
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
