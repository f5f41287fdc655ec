"""What a relay costs. Batches of runs take turns to call the servers directly, and through the
relay, whose process is then killed in the middle of a last batch."""

from dataclasses import dataclass

import numpy as np

from harness import Figures, Study, Workload, run_benchmark
from support.cluster import private_network


@dataclass(frozen=True)
class Relayed(Workload):
    repeats: int = 3


def play(study: Study, runs: range, kills: bool = False) -> Figures:
    def relays_cpu_s() -> float:
        study.meter.sample()
        return study.meter.cpu_s_by_role()["supervisor"]

    before = relays_cpu_s()
    hosts = study.start_runs(runs)
    if kills:
        study.wait_for_acknowledged(len(runs) // 3, hosts)
        study.cluster.kill(study.cluster.nodes("supervisor")[0]["name"])
    attempts = study.wait_for(hosts)
    values = len(runs) * study.workload.values_per_run
    return {
        "runs_per_s": attempts.rate(),
        "relay_ns_per_value": 1e9 * (relays_cpu_s() - before) / values,
        "library_ns_per_value": 1e9 * hosts.total("client_cpu_s") / values,
        **attempts.figures(),
    }


def measure(workload: Relayed) -> Figures:
    size = workload.runs // (2 * workload.repeats + 1)
    batches = (range(first, first + size) for first in range(0, workload.runs, size))
    ways: dict[str, list[Figures]] = {"direct": [], "relayed": []}
    with Study(
        workload, {"server": {"host": f"{private_network()}1", "relay_port": 7000}}
    ) as study:
        for way in [*ways] * workload.repeats:
            study.environment["QUORRA_RELAY"] = "none" if way == "direct" else ""
            ways[way].append(play(study, next(batches)))
        killed = play(study, next(batches), kills=True)
        return {
            **{
                way: {key: float(np.median([one[key] for one in trials])) for key in trials[0]}
                for way, trials in ways.items()
            },
            "relay_killed": {key: killed[key] for key in ("runs_lost", "ack_max_s")},
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(measure, Relayed(runs=1400, cells=250_000, steps=20, ranks=4, concurrency=60))
