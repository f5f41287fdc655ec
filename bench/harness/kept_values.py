"""What keeping every value costs, and whether each is right after faults."""

import shutil
import time

import numpy as np

import quorra
from harness.study import Study
from harness.workload import Figures, Workload

_CALM_RUNS = 3600


def _calm_costs(study: Study) -> Figures:
    study.play(range(_CALM_RUNS))
    study.meter.sample()
    copies = _CALM_RUNS * study.workload.run_bytes * study.workload.replicas
    return {
        "written_per_byte_sent": study.rank_totals()["bytes_written"] / copies,
        "disk_peak_per_byte_sent": study.meter.disk_peak_bytes / copies,
        "rank_memory_bytes": max(usage.peak_bytes for usage in study.meter.usages("rank")),
        "server_cpu_s": study.meter.total().cpu_s,
    }


def measure_kept_values(seed: int, scratch: str) -> Figures:
    workload = Workload(4000, 65_536, 1, ranks=3, concurrency=32, seed=seed, scratch=scratch)
    with Study(workload) as study:
        without = _calm_costs(study)
    with Study(workload, {"fields": {"depth": {"keep_values": True}}}) as study:
        with_them = _calm_costs(study)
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
        "costs_with_kept_values": with_them,
        "costs_without_kept_values": without,
        "broken_statements": broken,
    }
