"""The same two ranks as in lockgate-slice, when 300 runs all finish at the same moment."""

import time
from dataclasses import replace

from harness import Figures, Study, Viewers, run_benchmark
from lockgate_slice import LOCKGATE_SLICE, Slice


def measure(workload: Slice) -> Figures:
    with Study(workload) as study:
        viewers = Viewers(study, workload.viewers)
        finish_at = time.time() + 1.25 * workload.seconds
        attempts = study.play(seconds=workload.seconds, finish_at=finish_at)
        finishes = [attempt["finish"]["began"] for attempt in attempts.counted]
        return {
            "wave_s": attempts.ended - min(finishes),
            "wave_spread_s": max(finishes) - min(finishes),
            **attempts.figures(),
            **viewers.stop(),
            "rank_peak_bytes": max(use.peak_bytes for use in study.meter.usages("rank")),
            "rank_planned_bytes": study.planned_rank_bytes(),
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(measure, replace(LOCKGATE_SLICE, runs=300, seconds=60))
