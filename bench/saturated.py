"""Solvers that take no time, on servers that are far too small for them. Nothing fails.

Each rank has `core_share` of a core, less a part that its "host" takes, which is drawn afresh every
few seconds. Work that is done twice shows as `resent_share`, `ranks_shed` or `shards_moved`.
It needs root, and control groups of version 1.
"""

import contextlib
import random
import time
from dataclasses import dataclass
from itertools import pairwise
from typing import Iterator

from harness import Figures, Study, Viewers, Workload, run_benchmark
from harness.meter import Repeater
from harness.workload import WrongAnswer
from reported.stress_rig import Group

_PERIOD_US = 50_000
_SPELL_S = 8


@dataclass(frozen=True)
class Saturated(Workload):
    core_share: float = 0.06
    most_taken: float = 0.6
    first_rank_speed: float = 1  # beside the others'
    log_ratio: float = 0  # as server.checkpoint_log_ratio
    viewers: int = 2
    seconds: float = 60


@contextlib.contextmanager
def small_servers(study: Study, workload: Saturated) -> Iterator[None]:
    draws = random.Random(workload.seed)
    with contextlib.ExitStack() as stack:
        groups = []
        for node in study.cluster.nodes("rank"):
            groups.append(stack.enter_context(Group("cpu", node["name"], shares=200_000)))
            groups[-1].add(node["pid"])

        def draw(chance: float = 1 / _SPELL_S) -> None:
            for group in groups:
                if draws.random() >= chance:
                    continue
                share = workload.core_share * (1 - workload.most_taken * draws.random() ** 2)
                share *= workload.first_rank_speed if group is groups[0] else 1
                period = max(_PERIOD_US, round(1000 / share))  # a quota is at least 1 ms
                group.set(cfs_period_us=period, cfs_quota_us=max(1000, round(share * period)))

        draw(1)
        stack.callback(Repeater(1, draw).stop)
        yield


def count_in_logs(study: Study, words: str) -> int:
    return sum(log.read_text().count(words) for log in study.cluster.dir.rglob("coordinator*.log"))


def measure(workload: Saturated) -> Figures:
    changes = {"server": {"checkpoint_log_ratio": workload.log_ratio}} if workload.log_ratio else {}
    with Study(workload, changes, show_progress=False) as study:
        with small_servers(study, workload):
            began = time.time()
            hosts = study.start_runs(stop_after=workload.seconds)
            study.wait_for_acknowledged(1)
            viewers = Viewers(study, workload.viewers)
            time.sleep(max(began + workload.seconds - time.time(), 0))
            ended, totals = time.time(), study.rank_totals()
            figures = {
                "resent_share": totals["bytes_resent"] / totals["bytes_received"],
                "evictions": totals["evictions"],
                "handed_off_share": study.handed_off_share(),
                "ranks_shed": count_in_logs(study, "will give up its shards"),
                "shards_moved": count_in_logs(study, "moved shard"),
                "proposals_given_up": count_in_logs(study, "gave up a proposal"),
                "epochs": study.api.status()["epoch"],
                "checkpoints": totals["checkpoints"],
                "rank_cpu_s": study.meter.rank_cpu_s_by_thread(),
            }
        figures |= viewers.stop()
        attempts = study.wait_for(hosts)
        if attempts.figures()["runs_lost"]:
            raise WrongAnswer("runs were lost, though nothing failed")
        ends = sorted(attempt["ended"] for attempt in attempts.ending(began, ended).counted)
        edges = [began + (ended - began) * tenth / 10 for tenth in range(11)]
        return {
            "runs_per_s": attempts.rate(began, ended),
            "runs_per_s_by_tenth": [attempts.rate(*span) for span in pairwise(edges)],
            "longest_gap_s": max(later - sooner for sooner, later in pairwise([*ends, ended])),
            **figures,
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        Saturated(
            runs=50_000,
            cells=334_000,
            steps=24,
            ranks=16,
            threads=2,
            family="valley",
            absolute_error=0.01,
            staging_mb=6,
        ),
    )
