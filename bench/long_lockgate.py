"""Ten times Lockgate's runs, on a narrow share of its cells, to show which costs grow with them.

After each of --rounds, it reads a step that nobody has read. It then kills every server, starts
them with nothing cached, and times the next run's acknowledgment."""

import time
from dataclasses import dataclass

import psutil

from harness import Figures, Study, Workload, note, percentile, run_benchmark
from harness.meter import bytes_on_disk, drop_from_cache, usage_of
from harness.workload import rounded


@dataclass(frozen=True)
class LongLockgate(Workload):
    rounds: int = 10


def peak_bytes(study: Study) -> int:
    """Of the servers that are running, since their last start."""
    servers = [psutil.Process(node["pid"]) for node in study.cluster.nodes() if node["running"]]
    return sum(usage_of(server).peak_bytes for server in servers)


def one_round(study: Study, runs: range, step: int) -> Figures:
    before, workload = study.meter.total(), study.workload
    study.meter.disk_peak_bytes = 0
    attempts = study.play(runs[:-1])
    began = time.monotonic()
    study.api.maps(steps=step)
    first_map_s = time.monotonic() - began
    study.meter.sample()
    after = study.meter.total()
    figures = {
        "runs": runs.stop,
        "server_cpu_ms_per_run": 1e3 * (after.cpu_s - before.cpu_s) / len(runs),
        "written_bytes_per_value": (after.written_bytes - before.written_bytes)
        / (len(runs) * workload.values_per_run),
        "ack_p99_s": percentile(attempts.ack_times(), 99),
        "first_map_s": first_map_s,
        "server_peak_bytes": peak_bytes(study),
        "disk_peak_bytes_per_series": study.meter.disk_peak_bytes / workload.values_per_run,
    }

    study.cluster.kill_everything()
    drop_from_cache(study.cluster.dir)
    began = time.monotonic()
    study.start_servers(until_healthy=False)
    study.play(runs[-1:])
    figures["restart_s"] = time.monotonic() - began
    study.cluster.wait_until_healthy()
    study.meter.find_processes()
    study.meter.sample()
    note(str(rounded(figures)))
    return figures


def measure(workload: LongLockgate) -> Figures:
    each = workload.runs // workload.rounds
    with Study(workload, show_progress=False) as study:
        rounds = [
            one_round(study, range(number * each, (number + 1) * each), number % workload.steps)
            for number in range(workload.rounds)
        ]
        study.wait_until_idle()
        at_rest = bytes_on_disk(study.cluster.dir) / workload.values_per_run
        return {
            "rounds": rounds,
            "last_over_first": {name: rounds[-1][name] / rounds[0][name] for name in rounds[0]},
            "disk_bytes_per_series": at_rest,
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        LongLockgate(
            runs=40_000,
            cells=12_000,
            steps=120,
            ranks=3,
            concurrency=30,
            family="valley",
            absolute_error=0.01,
            checked_pairs=1000,
        ),
    )
