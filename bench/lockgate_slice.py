"""Two ranks of Lockgate: their real share, five-minute runs, the launcher and viewers."""

from dataclasses import dataclass

from harness import Figures, Study, Viewers, Workload, percentile, run_benchmark
from harness.hosts import HOST, solver_arguments


@dataclass(frozen=True)
class Slice(Workload):
    seconds: float = 300  # of each run
    viewers: int = 8


LOCKGATE_SLICE = Slice(
    runs=600,
    cells=2 * 167_000,
    steps=120,
    ranks=2,
    threads=4,
    pin=True,
    solver_ranks=3,
    partition="scattered",
)


def measure(workload: Slice) -> Figures:
    study = Study(workload)
    record = study.home / "attempts-launched.jsonl"
    options = {"ranks": workload.solver_ranks, "seconds": workload.seconds, "record": record}
    study.cluster.revise({"runs": {"command": [HOST, *solver_arguments(workload, **options)]}})
    with study:
        viewers = Viewers(study, workload.viewers)
        command = study.cluster.start_run()
        study.wait_for_acknowledged(1)
        study.meter.find_processes()  # the launcher too
        study.meter.sample()
        began = study.meter.total().cpu_s
        study.wait_for_acknowledged(workload.runs)
        cpu_s = study.meter.total().cpu_s - began
        command.terminate()  # before it writes the maps
        attempts = study.attempts()
        first_acks = attempts.ack_times()[:64]
        ideal_s = -(-workload.runs // workload.concurrency) * workload.seconds
        return {
            "values_per_server_cpu_s": workload.runs * workload.values_per_run / cpu_s,
            **attempts.figures(),
            "warm_up_ack_max_s": percentile(first_acks, 100),
            "most_attached": attempts.most_attached(),
            "wall_s": attempts.ended - attempts.began,
            "stretch": (attempts.ended - attempts.began) / ideal_s,
            **viewers.stop(),
            "rank_peak_bytes": max(use.peak_bytes for use in study.meter.usages("rank")),
            "rank_planned_bytes": study.planned_rank_bytes(),
            "server_cpu_s": study.meter.cpu_s_by_role(),
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(measure, LOCKGATE_SLICE)
