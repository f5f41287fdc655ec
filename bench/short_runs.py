"""How many runs the servers acknowledge each second, when runs take no time and the mesh is small.

Each run is a thread, which attaches, sends and waits for its outcome. With --launcher it is a
process, which `quorra run` starts, and all of --runs are played: try --launcher --runs 5000.
"""

from dataclasses import dataclass

from harness import Figures, Study, Workload, percentile, run_benchmark
from harness.hosts import HOST, solver_arguments


@dataclass(frozen=True)
class ShortRuns(Workload):
    seconds: float = 20
    launcher: bool = False


def through_the_launcher(workload: ShortRuns) -> Figures:
    study = Study(workload, {"server": {"coordinators": 2}}, show_progress=False)
    record = study.home / "attempts-launched.jsonl"
    study.cluster.revise({"runs": {"command": [HOST, *solver_arguments(workload, record=record)]}})
    try:
        study.cluster.quorra("run", study.cluster.study_file, timeout=3600)
    finally:
        study.cluster.close()
    with study:
        attempts = study.attempts()
        lives = [each["ended"] - each["attach"]["began"] for each in attempts.counted]
        return {
            "runs_per_s": len(attempts.counted) / (attempts.ended - attempts.began),
            "runs": len(attempts.counted),
            "runs_lost": attempts.figures()["runs_lost"],
            "attach_p50_s": percentile([each["attach"]["seconds"] for each in attempts.all], 50),
            "run_p50_s": percentile(lives, 50),
            **study.check(),
        }


def measure(workload: ShortRuns) -> Figures:
    if workload.launcher:
        return through_the_launcher(workload)
    with Study(workload, {"server": {"coordinators": 2}}) as study:
        hosts = study.start_runs(stop_after=workload.seconds)
        attempts = study.wait_for(hosts)
        study.meter.sample()
        cpu_s = {**study.meter.cpu_s_by_role(), "solver": hosts.total("client_cpu_s")}
        runs, began = len(attempts.counted), attempts.began
        news = study.api.json(f"/v1/attempts?cursor={runs}")
        lives = [each["ended"] - each["attach"]["began"] for each in attempts.counted]
        return {
            "runs_per_s": attempts.rate(began + workload.seconds / 2, began + workload.seconds),
            "runs": runs,
            "runs_lost": attempts.figures()["runs_lost"],
            "runs_per_epoch": runs / news["epoch"],
            "runs_per_entry": runs / int(news["bookmark"][:16], 16),
            "attach_p50_s": percentile([each["attach"]["seconds"] for each in attempts.all], 50),
            "run_p50_s": percentile(lives, 50),
            "run_p99_s": percentile(lives, 99),
            "cpu_ms_per_run": {role: 1000 * spent / runs for role, spent in cpu_s.items()},
            **study.check(),
        }


if __name__ == "__main__":
    run_benchmark(
        measure,
        ShortRuns(
            runs=100_000,
            concurrency=600,
            cells=2048,
            steps=20,
            ranks=2,
            threads=1,
            checked_pairs=500,
        ),
    )
