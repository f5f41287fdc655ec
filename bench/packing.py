"""MPI runs of uneven length in two allocations of a real Slurm, while a rank and the leader die."""

import json
import re
import signal
import time
from dataclasses import dataclass
from statistics import fmean

from harness import Figures, Study, Workload, note, percentile, run_benchmark
from harness.attempts import Attempt
from harness.hosts import SOLVER, solver_arguments
from harness.workload import WrongAnswer
from support.cluster import send_signal, wait_until
from support.slurm import MPI_VARIABLES, Slurm

NODES = [f"127.0.0.{number}" for number in range(1, 5)]


@dataclass(frozen=True)
class Packing(Workload):
    seconds: float = 15  # of the median run
    tail_index: float = 4
    node_cores: int = 16  # as Slurm is told; the solvers mostly sleep
    freeze_s: float = 0  # the leader is silent for this long before it is killed
    one_job_each: bool = False  # scheduler = "slurm", for comparison


# Three nodes have 14 cores each beside the servers, for 10 runs; the fourth has room for 4.
PACKING = Packing(
    runs=112,
    cells=200_000,
    steps=20,
    ranks=3,
    concurrency=14,
    solver_ranks=4,
    partition="scattered",
)


def describe_runs(study: Study, workload: Packing) -> None:
    record = study.home / "attempts-launched.jsonl"
    options = {"seconds": workload.seconds, "tail_index": workload.tail_index, "record": record}
    command = [SOLVER, *solver_arguments(workload, **options)]
    runs = {
        "scheduler": "packed",
        "command": command,
        "packed": {"ranks": workload.solver_ranks, "options": ["--mpi=pmix"]},
    }
    if workload.one_job_each:
        runs = {
            "scheduler": "slurm",
            "command": ["srun", "--mpi=pmix", *command],
            "slurm": {"options": [f"--ntasks={workload.solver_ranks}"]},
        }
    study.cluster.revise({"runs": runs | {"environment": MPI_VARIABLES}})


def run_under_faults(study: Study, workload: Packing, slurm: Slurm) -> None:
    cluster = study.cluster
    run = cluster.command("run", cluster.study_file, "--allocation")
    first = ["--nodes=3", f"--nodelist={','.join(NODES[:3])}"]
    if workload.one_job_each:
        slurm.submit(cluster, run, *first, "--ntasks-per-node=2")
    else:
        slurm.submit(cluster, run, *first, "--exclusive")
        further = ["--exclusive", f"--nodelist={NODES[3]}"]
        slurm.submit(cluster, cluster.command("launch"), *further, log="further")
    study.wait_for_acknowledged(workload.runs // 3)
    note("Killing a rank")
    cluster.kill(cluster.nodes("rank")[1]["name"])
    study.wait_for_acknowledged(workload.runs * 3 // 5)
    note("Killing the leader")
    leader = cluster.leader()["pid"]
    send_signal(leader, signal.SIGSTOP)
    time.sleep(workload.freeze_s)
    send_signal(leader, signal.SIGKILL)
    study.wait_for_acknowledged(workload.runs)
    wait_until(lambda: not slurm.jobs(), "the allocations to end")


def handovers(study: Study, workload: Packing) -> list[tuple[Attempt, Attempt]]:
    """Each run with the one that followed it, since cores are given out as they come free."""
    pools = [(workload.concurrency, study.attempts().all)]
    if not workload.one_job_each:
        pools = []
        for file in (study.cluster.dir / "launcher" / "posts").iterdir():
            slots = json.loads(file.read_text().partition("\n")[0])["slots"]
            first = file.name == "first"
            pools.append((slots, [a for a in study.attempts().all if in_first(study, a) == first]))
    pairs: list[tuple[Attempt, Attempt]] = []
    for slots, attempts in pools:
        ending = sorted(attempts, key=last_step)
        starting = sorted(attempts, key=lambda attempt: attempt["started"])
        pairs += zip(ending, starting[slots:])
    return pairs


def in_first(study: Study, attempt: Attempt) -> bool:
    work_dir = study.cluster.dir / "runs" / str(attempt["run"]) / str(attempt["attempt"])
    return NODES[3] not in (work_dir / "quorra-nodes").read_text()


def last_step(attempt: Attempt) -> float:
    return attempt["sends"][-1]["began"] + attempt["sends"][-1]["seconds"]


def attached(attempt: Attempt) -> float:
    return attempt["attach"]["began"] + attempt["attach"]["seconds"]


def measure(workload: Packing) -> Figures:
    study = Study(workload, show_progress=False)
    describe_runs(study, workload)
    with Slurm(NODES, workload.node_cores) as slurm:
        run_under_faults(study, workload, slurm)
    report = " ".join((study.cluster.dir / "report.txt").read_text().split())
    computing = re.search(r"([\d.]+)% of their time computing.*?idle \(.*?\)\.", report)
    note(computing[0] if computing else report)
    with study:
        pairs = handovers(study, workload)
        idle = [new["started"] - last_step(old) for old, new in pairs]
        if min(idle) < 0:
            raise WrongAnswer("a run started on cores that another was still computing on")
        attempts = study.attempts()
        return {
            "idle_s_per_run": fmean(idle),
            "idle_p50_s": percentile(idle, 50),
            "idle_max_s": max(idle),
            "until_attached_s_per_run": fmean(attached(new) - last_step(old) for old, new in pairs),
            "reported_computing_share": float(computing[1]) / 100 if computing else None,
            "attempts_started": len(list(study.cluster.dir.glob("runs/*/*"))),
            "wall_s": attempts.ended - attempts.began,
            **attempts.figures(),
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(measure, PACKING)
