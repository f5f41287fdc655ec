"""Runs as in a machine-learned weather ensemble: each is one process, which sends six fields of
a million cells at 60 steps in a minute. A server rank and then the leader are killed.

Each field has an error in its own units. With --no-in-units they are sent as floats instead, and a
run spills what is over client_memory. By default the mesh and the memory are an eighth of the
whole. One server's share of the whole is --cells=500000 --concurrency=256 --memory-mib=512, with
at least 1,000 runs. It writes over 1 GB/s."""

import time
from dataclasses import dataclass, replace
from typing import Any

from harness import Figures, Study, Workload, run_benchmark
from harness.answers import check_answers, field_name
from harness.attempts import Attempts

# The units, the error and the range of each field of tools/synthetic/weather.h.
FIELDS = (
    ("K", 0.05, [225, 320]),
    ("Pa", 10, [96_000, 106_000]),
    ("m/s", 0.05, [-22, 22]),
    ("m/s", 0.05, [-22, 22]),
    ("g/kg", 0.05, [0, 35]),
    ("mm", 0.1, [0, 100]),
)


@dataclass(frozen=True)
class Forecast(Workload):
    fields: int = 6
    seconds: float = 60  # of each run
    memory_mib: int = 128
    faults: bool = True
    spill: bool = True  # without it, runs that are over their memory are unbuffered
    in_units: bool = True
    solver_threads: int = 1  # that code a step

    def field(self, index: int) -> dict[str, Any]:
        units, error, expected = FIELDS[index % len(FIELDS)]
        binned = {"absolute_error": error, "expected_range": expected} if self.in_units else {}
        return {"precision": self.precision, "units": units, **binned}


def share_of(call: str, attempts: Attempts) -> float:
    spent = sum(attempt[call]["seconds"] for attempt in attempts.all)
    return spent / sum(attempt["ended"] - attempt["attach"]["began"] for attempt in attempts.all)


def check(study: Study, workload: Forecast, counted: list[int], index: int) -> int:
    as_one_field = replace(workload, absolute_error=workload.field(index).get("absolute_error", 0))
    return int(check_answers(study.api, as_one_field, counted, index)["checked_pairs"])


def measure(workload: Forecast) -> Figures:
    changes = {
        "fields": {field_name(index): workload.field(index) for index in range(workload.fields)},
        "runs": {"client_memory": f"{workload.memory_mib} MiB"},
    }
    with Study(workload, changes) as study:
        study.environment["QUORRA_SPILL_DIR"] = str(study.home) if workload.spill else "/dev/null"
        study.environment["QUORRA_THREADS"] = str(workload.solver_threads)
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
        study.meter.stop()
        counted = [attempt["run"] for attempt in attempts.counted]
        values, server = (
            len(counted) * workload.values_per_run * workload.fields,
            study.meter.total(),
        )
        wall_s = attempts.ended - attempts.began
        return {
            **attempts.figures(),
            "attach_share": share_of("attach", attempts),
            "finish_share": share_of("finish", attempts),
            "run_bytes": workload.run_bytes * workload.fields,
            "run_peak_bytes": int(hosts.total("peak_bytes") / workload.concurrency),
            "client_cpu_s_per_run": hosts.total("client_cpu_s") / len(attempts.all),
            "values_per_server_cpu_s": values / server.cpu_s,
            "server_cores": server.cpu_s / wall_s,
            "loop_share": study.meter.rank_cpu_s_by_thread()["loop"] / workload.ranks / wall_s,
            "disk_peak_bytes": study.meter.disk_peak_bytes,
            "server_peak_bytes": server.peak_bytes,
            "written_bytes_per_value": server.written_bytes / values,
            "checked_pairs": sum(
                check(study, workload, counted, i) for i in range(workload.fields)
            ),
        }


if __name__ == "__main__":
    shape: dict[str, Any] = {
        "runs": 12,
        "cells": 125_000,
        "steps": 60,
        "ranks": 4,
        "concurrency": 12,
    }
    run_benchmark(measure, Forecast(**shape, family="weather", estimator="compact"))
