"""Ranks with Lockgate's real share of the mesh, with checkpoints and without; then recovery."""

import contextlib
import time
from dataclasses import dataclass

from harness import Figures, Study, Workload, note, percentile, run_benchmark
from harness.meter import drop_from_cache
from harness.sockets import SocketWatch


@dataclass(frozen=True)
class Checkpoint(Workload):
    rate: float = 1.5  # runs a second; Lockgate's is 1
    seconds: float = 15  # of each run
    settling_runs: int = 70  # the estimator's warm-up is left out of the comparison
    log_ratio: float = 0.2  # far below the default, to have several checkpoints in a few minutes


def steady_stretch(study: Study, workload: Checkpoint) -> Figures:
    hosts = study.start_runs(rate=workload.rate, seconds=workload.seconds)
    study.wait_for_acknowledged(workload.settling_runs)
    start, before = time.time(), study.rank_totals()["checkpoints"]
    sockets = SocketWatch(study.cluster, 0.02)
    study.wait_for_acknowledged(workload.runs - round(workload.rate * workload.seconds))
    sockets.stop()
    written = study.rank_totals()["checkpoints"] - before
    acks = study.wait_for(hosts).ending(start).ack_times()
    shards = sum(node["primaries"] for node in study.cluster.nodes("rank"))
    return {
        "checkpoints": written / shards,
        "longest_ingest_gap_s": sockets.longest_gap_s,
        "ack_p50_s": percentile(acks, 50),
        "ack_p99_s": percentile(acks, 99),
    }


def recovery_s(study: Study) -> float:
    """From every rank's restart, with nothing cached, to the first whole map."""
    with contextlib.ExitStack() as stack:
        for node in study.cluster.nodes("rank"):
            drop_from_cache(stack.enter_context(study.cluster.held_down(node["name"])))
    began = time.monotonic()
    study.api.maps(steps=0)
    return time.monotonic() - began


def one_study(workload: Checkpoint, log_ratio: float) -> Figures:
    note(f"With checkpoint_log_ratio = {log_ratio}")
    with Study(workload, {"server": {"checkpoint_log_ratio": log_ratio}}) as study:
        figures = steady_stretch(study, workload)
        figures["disk_peak_bytes"] = study.meter.disk_peak_bytes
        figures["recovery_s"] = recovery_s(study)
        return {**figures, **study.check()}


def measure(workload: Checkpoint) -> Figures:
    figures, without = one_study(workload, workload.log_ratio), one_study(workload, 1e6)
    ratio = figures["ack_p99_s"] / without["ack_p99_s"]
    return {"ack_p99_ratio": ratio, **figures, "without_checkpoints": without}


if __name__ == "__main__":
    run_benchmark(
        measure,
        Checkpoint(
            runs=270, cells=2 * 167_000, steps=120, ranks=2, threads=4, pin=True, staging_mb=4000
        ),
    )
