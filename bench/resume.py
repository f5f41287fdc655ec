"""A study is stopped in good order, and started with nothing cached. Then it goes on.

The default size takes 3 GB of disk.
"""

import time
from dataclasses import dataclass

import psutil

from harness import Figures, Study, Workload, run_benchmark
from harness.meter import bytes_on_disk, drop_from_cache
from harness.workload import WrongAnswer


@dataclass(frozen=True)
class Resume(Workload):
    stop_at: int = 400  # runs
    further_runs: int = 24


def a_map(study: Study) -> bytes:
    return bytes(study.api.maps(steps=0, planes="estimate,lower,upper")[1].tobytes())


def shards_moved(study: Study) -> int:
    logs = study.cluster.dir.glob("logs/coordinator*.log")
    return sum(log.read_text().count("moved shard") for log in logs)


def measure(workload: Resume) -> Figures:
    with Study(workload, show_progress=False) as study:
        study.play(range(workload.stop_at))
        shown = a_map(study)
        stopping = time.monotonic()
        study.cluster.down()
        stop_s = time.monotonic() - stopping
        moved, stored = shards_moved(study), bytes_on_disk(study.cluster.dir)
        drop_from_cache(study.cluster.dir)

        starting = time.monotonic()
        study.start_servers(until_healthy=False)
        if a_map(study) != shown:
            raise WrongAnswer("the map differs from the one before the stop")
        first_map_s = time.monotonic() - starting
        ranks = [psutil.Process(node["pid"]) for node in study.cluster.nodes("rank")]
        read = sum(rank.io_counters().read_chars for rank in ranks)
        rank_cpu_s = sum(sum(rank.cpu_times()[:2]) for rank in ranks)
        study.cluster.wait_until_healthy()
        fully_replicated_s = time.monotonic() - starting

        study.play(range(workload.stop_at, workload.stop_at + workload.further_runs))
        state = study.plan()["rank_state_bytes"] * workload.ranks
        return {
            "read_over_state": read / state,
            "shards_moved": shards_moved(study) - moved,
            "first_map_s": first_map_s,
            "fully_replicated_s": fully_replicated_s,
            "stop_s": stop_s,
            "rank_cpu_s": rank_cpu_s,
            "read_bytes": read,
            "state_bytes": state,
            "stored_bytes": stored,
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        Resume(
            runs=4000, cells=200_000, steps=20, ranks=4, concurrency=12, threads=2, staging_mb=300
        ),
    )
