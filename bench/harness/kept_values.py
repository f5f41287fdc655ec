"""What keeping every value costs, and whether each is right after faults."""

import shutil
import time

import numpy as np

import quorra
from harness.study import Study
from harness.workload import Figures, Workload

_RUNS = 4000
_CALM_RUNS = 3600


def _costs(workload: Workload, keep_values: bool, log_ratio: float) -> Figures:
    peak = {"derive": "peak", "from": "depth", "keep_values": keep_values}
    changes = {"fields": {"depth": {}, "peak": peak}, "server": {"checkpoint_log_ratio": log_ratio}}
    with Study(workload, changes) as study:
        study.play()
        study.meter.sample()
        peaks = workload.runs * workload.cells * 4 * workload.replicas
        return {
            "written": study.rank_totals()["bytes_written"] / peaks,
            "most_disk": study.meter.disk_peak_bytes / peaks,
            "rank_memory_bytes": max(usage.peak_bytes for usage in study.meter.usages("rank")),
            "server_cpu_s": study.meter.total().cpu_s,
        }


def measure_cost_of_keeping(seed: int, scratch: str) -> Figures:
    """Lockgate's peak, on fewer cells. Sizes are in multiples of all the replicas' kept values."""
    workload = Workload(_RUNS, 2048, 120, ranks=2, concurrency=8, seed=seed, scratch=scratch)
    return {
        f"costs_of_{logs}_logs": {
            "without": _costs(workload, False, ratio),
            "with_kept_values": _costs(workload, True, ratio),
        }
        for logs, ratio in (("usual", 2), ("short", 0.25))
    }


def measure_kept_values(seed: int, scratch: str) -> Figures:
    workload = Workload(_RUNS, 32_768, 1, ranks=3, concurrency=32, seed=seed, scratch=scratch)
    # Logs so long that their values fill several archives.
    changes = {"fields": {"depth": {"keep_values": True}}, "server": {"checkpoint_log_ratio": 16}}
    with Study(workload, changes) as study:
        study.play(range(_CALM_RUNS))
        hosts = study.start_runs(rate=40, fault="die", fault_at="end", fault_share=0.1)
        study.wait_for_acknowledged(100, hosts)
        with study.cluster.held_down("rank-1") as data:
            shutil.rmtree(data)
        study.wait_for(hosts)
        study.cluster.wait_until_healthy()
        study.cluster.kill("rank-0")
        study.cluster.wait_until_healthy()
        maps = quorra.open(study.cluster.dir)
        began = time.monotonic()
        kept = maps.depth_values.values[:, 0]
        seconds = time.monotonic() - began
    broken = abs(workload.runs - len(set(maps.run.values))) * workload.cells
    for run, values in zip(maps.run.values, kept):
        sent = workload.ensemble.whole_step(run, 0).astype(np.float32)
        broken += int(np.count_nonzero(values.view("u4") != sent.view("u4")))
    return {
        "checked_kept_values": kept.size,
        "kept_values_read_bytes_per_s": kept.nbytes / seconds,
        "broken_statements": broken,
    }
