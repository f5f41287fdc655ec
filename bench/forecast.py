"""Runs as in a machine-learned weather ensemble: each is one process, which sends 1.4 GB in a
minute, and spills what is over client_memory. A server rank and then the leader are killed.

By default the mesh and the memory are an eighth of that. The whole, --cells=1000000
--memory-mib=1024, needs about 60 GB of memory and as much disk."""

import time
from dataclasses import dataclass

from harness import Figures, Study, Workload, run_benchmark
from harness.answers import check_answers, field_name
from harness.attempts import Attempts


@dataclass(frozen=True)
class Forecast(Workload):
    fields: int = 6
    seconds: float = 60  # of each run
    memory_mib: int = 128
    faults: bool = True
    spill: bool = True  # without it, the runs are unbuffered


def share_of(call: str, attempts: Attempts) -> float:
    spent = sum(attempt[call]["seconds"] for attempt in attempts.all)
    return spent / sum(attempt["ended"] - attempt["attach"]["began"] for attempt in attempts.all)


def measure(workload: Forecast) -> Figures:
    field = {"precision": workload.precision}
    changes = {
        "fields": {field_name(index): field for index in range(workload.fields)},
        "runs": {"client_memory": f"{workload.memory_mib} MiB"},
    }
    with Study(workload, changes) as study:
        study.environment["QUORRA_SPILL_DIR"] = str(study.home) if workload.spill else "/dev/null"
        rate = workload.concurrency / workload.seconds
        hosts = study.start_runs(rate=rate, seconds=workload.seconds, max_attempts=100)
        if workload.faults:
            study.wait_for_acknowledged(workload.runs // 3)
            time.sleep(0.5 / rate)  # halfway between two runs' ends
            study.cluster.kill("rank-1")
            study.wait_for_acknowledged(2 * workload.runs // 3)
            time.sleep(0.5 / rate)
            study.cluster.kill(study.cluster.leader()["name"])
        attempts = study.wait_for(hosts)
        counted = [attempt["run"] for attempt in attempts.counted]
        checks = [check_answers(study.api, workload, counted, i) for i in range(workload.fields)]
        return {
            **attempts.figures(),
            "attach_share": share_of("attach", attempts),
            "finish_share": share_of("finish", attempts),
            "run_bytes": workload.run_bytes * workload.fields,
            "run_peak_bytes": int(hosts.total("peak_bytes") / workload.concurrency),
            "client_cpu_s_per_run": hosts.total("client_cpu_s") / len(attempts.all),
            "checked_pairs": sum(check["checked_pairs"] for check in checks),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        Forecast(runs=12, cells=125_000, steps=60, ranks=4, concurrency=12, estimator="compact"),
    )
