"""300 runs of 64 ranks, with scattered cell ids, into 48 server ranks: how many connections?"""

import subprocess
import time
from dataclasses import dataclass

from harness import Figures, Study, Viewers, Workload, note, run_benchmark
from harness.hosts import SOLVER, solver_arguments
from harness.sockets import SocketWatch


@dataclass(frozen=True)
class FanIn(Workload):
    seconds: float = 60  # of the median run
    mpi_runs: int = 3  # of `runs`, these come last, all at once, under mpirun


def hosted_runs(study: Study, workload: FanIn) -> Figures:
    sockets, viewers = SocketWatch(study.cluster, 3), Viewers(study, 4)
    attempts = study.play(range(workload.runs - workload.mpi_runs), seconds=workload.seconds)
    sockets.stop()
    return {
        "data_connections": sockets.most_connections,
        "direct_connections": workload.concurrency * workload.solver_ranks * workload.ranks,
        "most_attached": attempts.most_attached(),
        "wall_s": attempts.ended - attempts.began,
        **attempts.figures(),
        **viewers.stop(),
    }


def mpi_runs(study: Study, workload: FanIn, runs: range) -> Figures:
    command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    command += ["-n", str(workload.solver_ranks), str(SOLVER)]
    command += solver_arguments(workload, seconds=workload.seconds / 4)
    sockets, began = SocketWatch(study.cluster, 0.5), time.monotonic()
    jobs = [
        subprocess.Popen(command, env={**study.environment, "QUORRA_RUN": str(run)}) for run in runs
    ]
    try:
        codes = [job.wait(300) for job in jobs]
    finally:
        for job in jobs:
            job.terminate()
    sockets.stop()
    if any(codes):
        raise RuntimeError(f"mpirun ended with {codes}")
    return {
        "runs": len(runs),
        "data_connections": sockets.most_connections,
        "wall_s": time.monotonic() - began,
    }


def measure(workload: FanIn) -> Figures:
    last_runs = range(workload.runs - workload.mpi_runs, workload.runs)
    with Study(workload) as study:
        figures = hosted_runs(study, workload)
        note("Now under mpirun")
        figures["mpirun"] = mpi_runs(study, workload, last_runs)
        figures["server_cpu_s"] = study.meter.cpu_s_by_role()
        figures["server_peak_bytes"] = study.meter.total().peak_bytes
        return {**figures, **study.check(unrecorded=last_runs)}


if __name__ == "__main__":
    run_benchmark(
        measure,
        FanIn(
            runs=303,
            cells=51_200,
            steps=120,
            ranks=48,
            solver_ranks=64,
            partition="scattered",
            family="spillway",
            threads=1,
            staging_mb=200,
        ),
    )
