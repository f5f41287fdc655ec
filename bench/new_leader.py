"""The leader of 240 ranks on 20 hosts is killed, while the cores are busy. Needs root.

No rank is touched, so none should be declared down, and no shard should move.
"""

import contextlib
import os
import subprocess
import time
from dataclasses import dataclass
from typing import Iterator

from harness import Figures, note, run_benchmark
from harness.site import SiteWorkload, site


@dataclass(frozen=True)
class NewLeader(SiteWorkload):
    kills: int = 3
    spinners: int = 3  # processes that only compute, for each core
    watch_s: float = 8  # after each kill, before the study may be taken to be at rest


@contextlib.contextmanager
def busy_cores(each: int) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(each * len(os.sched_getaffinity(0))):
            spinner = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            stack.callback(spinner.kill)
        yield


def measure(workload: NewLeader) -> Figures:
    kills = []
    with site(workload) as study:
        with study.solving(), busy_cores(workload.spinners):
            for _ in range(workload.kills):
                leader = study.bed.leader()
                note(f"{time.strftime('%T')} killing {leader.name}")
                with study.counting() as events:
                    leader.kill()
                    time.sleep(workload.watch_s)
                kills.append(events)
        waits = study.attempts().figures()
        return {
            **{name: sum(kill[name] for kill in kills) for name in kills[0]},
            **{name: waits[name] for name in ("runs_lost", "ack_p50_s", "ack_max_s")},
            "kills": kills,
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(measure, NewLeader())
