"""Runs that are too big for their solvers to keep share scarce staging with ordinary ones."""

import time
from dataclasses import dataclass

from harness import Figures, Hosts, Study, Workload, run_benchmark

_MIB = 1 << 20
_RUN_ALLOWANCE = 2_000_000


@dataclass(frozen=True)
class PinnedRuns(Workload):
    pinned_runs: int = 400
    pinned_concurrency: int = 100
    memory_mib: int = 4  # of each pinned run
    seconds: float = 0.5  # of the median run


def start_both_kinds(study: Study, workload: PinnedRuns) -> tuple[Hosts, Hosts]:
    assert workload.memory_mib * _MIB < workload.run_bytes
    timing = {"seconds": workload.seconds, "tail_index": 3}
    ordinary = study.start_runs(
        range(workload.pinned_runs, workload.runs),
        workload.concurrency - workload.pinned_concurrency,
        **timing,
    )
    study.environment["QUORRA_MEMORY_MB"] = str(workload.memory_mib)
    # Like the launcher, it does not give a run up for losses that are the fault of the servers.
    pinned = study.start_runs(
        range(workload.pinned_runs), workload.pinned_concurrency, max_attempts=100, **timing
    )
    return pinned, ordinary


def measure(workload: PinnedRuns) -> Figures:
    """Halfway through the pinned runs, a rank is killed."""
    with Study(workload) as study:
        pinned_hosts, ordinary_hosts = start_both_kinds(study, workload)
        study.wait_for_acknowledged(workload.pinned_runs // 2, pinned_hosts)
        killed_at = time.time()
        study.cluster.kill("rank-1")
        pinned, ordinary = study.wait_for(pinned_hosts), study.wait_for(ordinary_hosts)
        run_peak = pinned_hosts.total("peak_bytes") / workload.pinned_concurrency
        run_budget = workload.memory_mib * _MIB + 16 * workload.cells + _RUN_ALLOWANCE
        return {
            "ordinary_runs_lost": ordinary.figures()["runs_lost"],
            "pinned_runs_lost_without_a_fault": pinned.ending(0, killed_at).figures()["runs_lost"],
            "over_budget": run_peak > run_budget,
            "pinned_run_peak_bytes": int(run_peak),
            "pinned_run_budget_bytes": run_budget,
            "pinned": {"runs_per_s": pinned.rate(), **pinned.figures()},
            "ordinary": {"runs_per_s": ordinary.rate(), **ordinary.figures()},
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        PinnedRuns(runs=4000, cells=250_000, steps=20, ranks=4, concurrency=300, staging_mb=150),
    )
