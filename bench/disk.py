"""Each rank's most disk and memory against `quorra plan`, before and after another rank dies.

To try a small disk, give --scratch a folder on one.
"""

from dataclasses import dataclass

from harness import Figures, Study, Workload, run_benchmark
from harness.meter import Repeater, bytes_on_disk


@dataclass(frozen=True)
class Disk(Workload):
    rate: float = 10  # runs a second: at a tenth of Lockgate's share, that is its bytes a second


def measure(workload: Disk) -> Figures:
    with Study(workload) as study:
        names = [node["name"] for node in study.cluster.nodes("rank")]
        samples: list[int] = []

        def sample() -> None:
            samples.append(max(bytes_on_disk(study.cluster.dir / "nodes" / n) for n in names))

        def peaks(runs: int) -> Figures:
            study.wait_for_acknowledged(runs)
            figures = {
                "disk_bytes": max(samples),
                "memory_bytes": max(use.peak_bytes for use in study.meter.usages("rank")),
            }
            samples.clear()
            return figures

        sampler = Repeater(0.1, sample)
        hosts = study.start_runs(rate=workload.rate, seconds=3)
        calm = peaks(workload.runs * 2 // 3)
        with study.cluster.held_down(names[-1]):
            one_out = peaks(workload.runs)
            sampler.stop()
            attempts = study.wait_for(hosts)
            checked = study.check()
        plan = {key: value for key, value in study.plan().items() if key.startswith("rank_")}
        return {
            "calm": calm,
            "one_rank_out": one_out,
            "plan": plan,
            **attempts.figures(),
            **checked,
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        Disk(runs=1800, cells=3 * 16_700, steps=120, ranks=3, threads=2, error=2, staging_mb=192),
    )
