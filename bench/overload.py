"""Five times the capacity is offered to ranks that can stage a tenth of the data in flight."""

import dataclasses
from dataclasses import dataclass

from harness import Figures, Study, Viewers, Workload, note, run_benchmark


@dataclass(frozen=True)
class Overload(Workload):
    excess: float = 5
    staged_share: float = 0.1
    phase_s: float = 30


_MB = 1_000_000
_STATE_BYTES = {"float32": 128, "float64": 224}
# Code, stacks, sockets and messages.
_SERVER_ALLOWANCE = 256 * _MB
_RUN_ALLOWANCE = 2 * _MB


def peak_rate(workload: Overload) -> float:
    """The better of a short queue and a long one, with room to stage everything."""
    ample = workload.concurrency * workload.run_bytes // workload.ranks // _MB
    with Study(dataclasses.replace(workload, staging_mb=ample)) as study:
        study.warm_up()
        queues = (workload.concurrency // 6, workload.concurrency // 2)
        rate = max(study.throughput(workload.phase_s, concurrency=runs) for runs in queues)
        study.check()
        return rate


def memory(study: Study, host_peak: float) -> Figures:
    """Each kind of process's largest resident size, and its budget."""
    workload = study.workload
    state = workload.values_per_run * _STATE_BYTES[workload.precision] // workload.ranks
    solver_arrays = 16 * workload.cells
    rank_allowance = 2 * state + workload.staging_mb * _MB + _SERVER_ALLOWANCE
    budgets = {
        "rank": min(rank_allowance, study.planned_rank_bytes()),
        "coordinator": _SERVER_ALLOWANCE,
        "etcd": _SERVER_ALLOWANCE,
    }
    peaks = {role: max(use.peak_bytes for use in study.meter.usages(role)) for role in budgets}
    peaks["run"] = int(host_peak / workload.concurrency)
    budgets["run"] = workload.run_bytes + solver_arrays + _RUN_ALLOWANCE
    over = any(peaks[kind] > budgets[kind] for kind in budgets)
    return {"over_budget": over, "peak_bytes": peaks, "budget_bytes": budgets}


def measure(workload: Overload) -> Figures:
    peak = peak_rate(workload)
    note(f"The peak is {peak:.1f} runs a second")
    in_flight = workload.concurrency * workload.run_bytes
    staging_mb = round(in_flight * workload.staged_share / workload.ranks / _MB)
    offered, length = workload.excess * peak, 3 * workload.phase_s
    with Study(dataclasses.replace(workload, staging_mb=staging_mb)) as study:
        study.warm_up()
        # The solvers would finish `offered` runs a second if Quorra never held them up. The mean of
        # this tail is 1.2 times its median.
        seconds = workload.concurrency / offered / 1.2
        hosts = study.start_runs(rate=offered, seconds=seconds, tail_index=3, stop_after=length)
        viewers = Viewers(study, 4)
        attempts = study.wait_for(hosts)
        goodput = attempts.rate(attempts.began + length / 2, attempts.began + length)
        return {
            "goodput_share": goodput / peak,
            **memory(study, hosts.total("peak_bytes")),
            "peak_runs_per_s": peak,
            "offered_runs_per_s": offered,
            "runs_per_s_by_tenth": [
                attempts.rate(*(attempts.began + length * edge / 10 for edge in (i, i + 1)))
                for i in range(10)
            ],
            "staging_bytes": staging_mb * _MB,
            "evictions": study.rank_totals()["evictions"],
            "handed_off_share": study.handed_off_share(),
            "most_attached": attempts.most_attached(),
            **attempts.figures(),
            **viewers.stop(),
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        Overload(
            runs=50_000, cells=250_000, steps=20, ranks=4, concurrency=600, threads=1, pin=True
        ),
    )
