"""A study with a stated error, while its Slurm allocations, their nodes and its launchers fail."""

import random
import signal
import time
from collections import Counter
from dataclasses import dataclass

from harness import Figures, Study, Workload, note, run_benchmark
from harness.answers import check_answers
from harness.hosts import HOST, solver_arguments
from harness.workload import WrongAnswer
from support.cluster import Cluster, send_signal, wait_until
from support.launched import attempts_started, runs_of
from support.slurm import Slurm

SERVERS, *OTHERS = [f"127.0.0.{number}" for number in range(1, 6)]


@dataclass(frozen=True)
class PackingFaults(Workload):
    seconds: float = 2.5  # of the median run
    mean_gap_s: float = 4.5  # between faults
    max_attempts: int = 1
    most_s: float = 1200


PACKING_FAULTS = PackingFaults(runs=300, cells=1000, steps=4, ranks=2, concurrency=10, error=2)


class Site:
    """Keeps the servers' job and three further ones in the queue, and strikes them."""

    def __init__(self, slurm: Slurm, cluster: Cluster, seed: int) -> None:
        self.slurm, self.cluster, self.random = slurm, cluster, random.Random(seed)
        self.first = ""
        self.faults: Counter[str] = Counter()

    def submit(self) -> None:
        jobs = {job.id for job in self.slurm.jobs()}
        if self.first not in jobs and not (self.cluster.dir / "report.txt").exists():
            run = self.cluster.command("run", self.cluster.study_file, "--allocation")
            self.first = self.slurm.submit(self.cluster, run, "--ntasks=4", f"--nodelist={SERVERS}")
        if len(jobs - {self.first}) < 3:
            size = ["--nodes=2", f"--ntasks-per-node={self.random.randint(1, 2)}"]
            options = [*size, "--no-kill", f"--exclude={SERVERS}"]
            self.slurm.submit(self.cluster, self.cluster.command("launch"), *options, log="further")

    def strike(self, leader: str) -> None:
        running = [job.id for job in self.slurm.jobs("running") if job.id != self.first]
        job = self.random.choice(running or [self.first])
        faults = {
            "job_cancelled": lambda: self.slurm.call("scancel", job, check=False),
            "job_killed": lambda: self.slurm.call("scancel", "-f", "-sKILL", job, check=False),
            "servers_job_cancelled": lambda: self.slurm.call("scancel", self.first),
            "node_lost": self._lose_node,
            "further_launcher_killed": lambda: self._kill(self.cluster.further_launchers()[:1]),
            "first_launcher_killed": lambda: self._kill(self.cluster.processes("launcher")),
            "leader_killed": lambda: self._kill(self.cluster.processes(leader)),
            "rank_killed": lambda: self._kill(self.cluster.processes("rank-1")),
        }
        name = self.random.choice(list(faults))
        note(name)
        self.faults[name] += 1
        faults[name]()

    def _lose_node(self) -> None:
        node = f"nodename={self.random.choice(OTHERS)}"
        self.slurm.call("scontrol", "update", node, "state=down", "reason=fault")
        time.sleep(1)
        self.slurm.call("scontrol", "update", node, "state=resume", check=False)

    def _kill(self, pids: list[int]) -> None:
        for pid in pids:
            send_signal(pid, signal.SIGKILL)


def run_under_faults(site: Site, workload: PackingFaults) -> int:
    """Returns the most runs that were seen to be launched and not yet counted."""
    cluster, most_outstanding = site.cluster, 0
    began = next_fault = time.monotonic()
    while not (cluster.dir / "report.txt").exists():
        if time.monotonic() - began > workload.most_s:
            raise WrongAnswer("the study did not end")
        site.submit()
        time.sleep(0.3)
        launched = len(list(cluster.dir.glob("runs/*")))  # first, so that it errs on the low side
        if not launched or not (status := cluster.status())["serving"]:
            continue
        most_outstanding = max(most_outstanding, launched - status["committed"])
        if time.monotonic() > next_fault and launched < workload.runs:
            site.strike(status["leader"])
            next_fault = time.monotonic() + workload.mean_gap_s * site.random.uniform(0.5, 1.5)
    wait_until(lambda: not site.slurm.jobs(), "the allocations to be given back")
    return most_outstanding


def measure(workload: PackingFaults) -> Figures:
    runs = {
        "scheduler": "packed",
        "command": [HOST, *solver_arguments(workload, seconds=workload.seconds, tail_index=4)],
        "max_attempts": workload.max_attempts,
        "silence_timeout": "12s",
        "packed": {"server_cores": 2},
    }
    study = Study(workload, {"runs": runs}, show_progress=False)
    with Slurm([SERVERS, *OTHERS]) as slurm:
        site = Site(slurm, study.cluster, workload.seed)
        most_outstanding = run_under_faults(site, workload)
    with study:
        for run in runs_of(study.cluster):
            for attempt in run["attempts"]:
                if attempt.get("counts"):
                    raise WrongAnswer(f"an attempt was charged to its run: {attempt}")
        if most_outstanding > study.cluster.study["runs"]["window"]:
            raise WrongAnswer(f"{most_outstanding} runs were outstanding, beyond the window")
        return {
            "faults": dict(site.faults),
            "most_outstanding": most_outstanding,
            "attempts_started": len(attempts_started(study.cluster)),
            **check_answers(study.api, workload, list(range(workload.runs))),
        }


if __name__ == "__main__":
    run_benchmark(measure, PACKING_FAULTS)
