"""Ranks with shards and logs of Lockgate's size go silent, one after another, under its pace."""

import time
from dataclasses import dataclass

import numpy as np

from harness import Figures, Study, Workload, note, run_benchmark


@dataclass(frozen=True)
class Failover(Workload):
    """`ranks` is the number that the mesh is cut for. It is then spread over `spread_over`, so that
    each survivor has about one shard to rebuild, as it has among 48."""

    spread_over: int = 8
    earlier_runs: int = 600  # in small epochs, like Lockgate's, which are the dearest to replay
    rank_timeout_s: float = 3
    failures: int = 3
    rate: float = 1
    seconds: float = 10  # of each run


def outage_s(study: Study, rank: str, rate: float) -> float:
    """The longest time without an acknowledgment, until some runs after the rank was stopped."""
    before = len(study.attempts().counted)
    with study.cluster.paused(rank):
        stopped = time.time()
        study.wait_for_acknowledged(before + round(15 * rate))
    acks = sorted(attempt["ended"] for attempt in study.attempts().ending(stopped).counted)
    return float(np.diff([stopped, *acks]).max())


def measure(workload: Failover) -> Figures:
    server = {"rank_timeout": f"{workload.rank_timeout_s} s"}
    with Study(workload, {"server": server}) as study:
        study.resume({"server": {"ranks": workload.spread_over, "replicas": workload.replicas}})
        study.play(range(workload.earlier_runs), concurrency=4)
        figures: Figures = {"stored_bytes": study.rank_totals()["stored_bytes"], "outages_s": []}
        hosts = study.start_runs(rate=workload.rate, seconds=workload.seconds)
        for node in study.cluster.nodes("rank")[-workload.failures :]:
            time.sleep(workload.seconds + 5)
            figures["outages_s"].append(outage_s(study, node["name"], workload.rate))
            note(f"Without {node['name']}: {figures['outages_s'][-1]:.1f} s")
        lost = study.wait_for(hosts).figures()["runs_lost"]
        worst = max(figures["outages_s"])
        return {"longest_outage_s": worst, "runs_lost": lost, **figures, **study.check()}


if __name__ == "__main__":
    run_benchmark(measure, Failover(runs=700, cells=167_000, steps=120, ranks=1, threads=4))
