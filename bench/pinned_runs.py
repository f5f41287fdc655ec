"""Unbuffered runs, which their solvers can neither keep nor spill, share scarce staging with
ordinary ones. The options and figures call them "pinned"."""

import time
from dataclasses import dataclass

from harness import Figures, Hosts, Study, Workload, run_benchmark

_MIB = 1 << 20
_RUN_ALLOWANCE = 2_000_000


@dataclass(frozen=True)
class UnbufferedRuns(Workload):
    pinned_runs: int = 400
    pinned_concurrency: int = 100
    memory_mib: int = 4  # of each unbuffered run
    seconds: float = 0.5  # of the median run


def start_both_kinds(study: Study, workload: UnbufferedRuns) -> tuple[Hosts, Hosts]:
    assert workload.memory_mib * _MIB < workload.run_bytes
    timing = {"seconds": workload.seconds, "tail_index": 3}
    ordinary = study.start_runs(
        range(workload.pinned_runs, workload.runs),
        workload.concurrency - workload.pinned_concurrency,
        **timing,
    )
    study.environment["QUORRA_MEMORY_MB"] = str(workload.memory_mib)
    study.environment["QUORRA_SPILL_DIR"] = "/dev/null"
    # Like the launcher, it does not give a run up for losses that are the fault of the servers.
    unbuffered = study.start_runs(
        range(workload.pinned_runs), workload.pinned_concurrency, max_attempts=100, **timing
    )
    return unbuffered, ordinary


def measure(workload: UnbufferedRuns) -> Figures:
    """Halfway through the unbuffered runs, a rank is killed."""
    with Study(workload) as study:
        unbuffered_hosts, ordinary_hosts = start_both_kinds(study, workload)
        study.wait_for_acknowledged(workload.pinned_runs // 2, unbuffered_hosts)
        killed_at = time.time()
        study.cluster.kill("rank-1")
        unbuffered, ordinary = study.wait_for(unbuffered_hosts), study.wait_for(ordinary_hosts)
        before_the_kill = unbuffered.ending(0, killed_at).figures()
        run_peak = unbuffered_hosts.total("peak_bytes") / workload.pinned_concurrency
        run_budget = workload.memory_mib * _MIB + 16 * workload.cells + _RUN_ALLOWANCE
        return {
            "ordinary_runs_lost": ordinary.figures()["runs_lost"],
            "pinned_runs_lost_without_a_fault": before_the_kill["runs_lost"],
            "over_budget": run_peak > run_budget,
            "pinned_run_peak_bytes": int(run_peak),
            "pinned_run_budget_bytes": run_budget,
            "pinned": {"runs_per_s": unbuffered.rate(), **unbuffered.figures()},
            "ordinary": {"runs_per_s": ordinary.rate(), **ordinary.figures()},
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        UnbufferedRuns(
            runs=4000, cells=250_000, steps=20, ranks=4, concurrency=300, staging_mb=150
        ),
    )
