"""One rank at a tenth of its speed, and then one stopped, under a load of half the capacity."""

import contextlib
import time
from dataclasses import dataclass
from pathlib import Path
from typing import ContextManager

from harness import Attempts, Figures, Study, Viewers, Workload, note, percentile, run_benchmark
from harness import brakes

_SLOWED = "rank-1"


@dataclass(frozen=True)
class SlowRank(Workload):
    slow: str = "processor"  # or "network", or "disk"
    phase_s: float = 30
    seconds: float = 1  # of the median run


@dataclass(frozen=True)
class Phase:
    start: float
    end: float
    primaries: dict[str, int]  # of each rank, at the end

    def figures(self, attempts: Attempts) -> Figures:
        acks = attempts.ending(self.start, self.end).ack_times()
        return {
            "runs_per_s": attempts.rate(self.start, self.end),
            "send_p99_s": percentile(attempts.send_times(self.start, self.end), 99),
            "ack_p99_s": percentile(acks, 99),
            "primaries": list(self.primaries.values()),
        }


def slowness(study: Study, part: str, capacity: float) -> ContextManager[None]:
    rank, workload = study.cluster.node(_SLOWED), study.workload
    if part == "network":
        return brakes.slow_network(rank["pid"], capacity * workload.run_bytes / workload.ranks / 10)
    if part == "disk":
        return brakes.slow_disk(Path(rank["dir"]))
    return brakes.slow_processor(rank["pid"])


def play_phases(study: Study, slowed: ContextManager[None], length: float) -> dict[str, Phase]:
    phases = {}

    def play(fault: ContextManager[None], *names: str) -> None:
        with fault:
            for name in names:
                note(f"Phase: {name}")
                start = time.time()
                time.sleep(length)
                ranks = study.cluster.nodes("rank")
                primaries = {node["name"]: node.get("primaries", 0) for node in ranks}
                phases[name] = Phase(start, time.time(), primaries)

    play(contextlib.nullcontext(), "healthy")
    play(slowed, "slowed", "still_slow")
    play(contextlib.nullcontext(), "well_again")
    play(study.cluster.paused("rank-2"), "stopped")
    play(contextlib.nullcontext(), "continued")
    return phases


def measure(workload: SlowRank) -> Figures:
    length = workload.phase_s
    if workload.slow not in ("processor", "network", "disk"):
        raise SystemExit("--slow takes processor, network or disk.")
    if workload.slow == "network":
        brakes.enter_own_network()
    with Study(workload) as study, contextlib.ExitStack() as mounts:
        if workload.slow == "disk":
            mounts.enter_context(brakes.own_disk(study.cluster, _SLOWED))
            study.pin_ranks()
        study.warm_up()
        capacity = study.throughput(length, concurrency=workload.concurrency // 3)
        # The burst faults in all the memory that the host will use. Otherwise a send's time would
        # depend on whether an earlier run had left it warm pages, which no real solver is given.
        # Half of the capacity is left to work it off, and the first phase waits until that is done.
        lead_in = length + 1.5 * workload.concurrency / (capacity / 2)
        hosts = study.start_runs(
            rate=capacity / 2,
            burst=workload.concurrency,
            seconds=workload.seconds,
            tail_index=2,
            stop_after=lead_in + 6.1 * length,
        )
        viewers = Viewers(study, 4)
        time.sleep(lead_in)
        phases = play_phases(study, slowness(study, workload.slow, capacity), length)
        attempts = study.wait_for(hosts)
        figures = attempts.ending(phases["healthy"].start).figures()
        figures |= {"runs_lost": attempts.figures()["runs_lost"], **viewers.stop(), **study.check()}

    by_phase = {name: phase.figures(attempts) for name, phase in phases.items()}
    healthy = by_phase["healthy"]
    worst_send = max(by_phase[name]["send_p99_s"] for name in ("slowed", "still_slow", "stopped"))
    return {
        "send_p99_ratio": worst_send / healthy["send_p99_s"],
        "recovered_throughput_share": by_phase["still_slow"]["runs_per_s"] / healthy["runs_per_s"],
        "capacity_runs_per_s": capacity,
        **figures,
        "phases": by_phase,
    }


if __name__ == "__main__":
    run_benchmark(
        measure,
        SlowRank(
            runs=50_000, cells=250_000, steps=40, ranks=6, threads=1, pin=True, staging_mb=1000
        ),
    )
