"""What a value costs when the same number of series is cut into more steps and fields.

Each of --shapes is cells x steps x fields, and is a study of its own. The last --timed-runs of
its --runs are timed. The ratios are those of the dearest shape to the first."""

import dataclasses

import psutil

from harness import Figures, Study, Workload, note, run_benchmark
from harness.answers import check_answers, field_name


@dataclasses.dataclass(frozen=True)
class Shapes(Workload):
    shapes: str = "25600x50x1,2560x500x1,256x5000x1,64x1000x20"
    timed_runs: int = 40


def measure_shape(workload: Shapes, fields: int) -> Figures:
    field = {"precision": workload.precision, "moments": workload.moments}
    changes = {"fields": {field_name(index): field for index in range(fields)}}
    with Study(workload, changes) as study:
        ranks = [psutil.Process(node["pid"]) for node in study.cluster.nodes("rank")]

        def ranks_cpu_s() -> float:
            return sum(sum(rank.cpu_times()[:2]) for rank in ranks)

        untimed = study.play(range(workload.runs - workload.timed_runs)).counted
        before = ranks_cpu_s()
        hosts = study.start_runs()
        timed = study.wait_for(hosts).counted
        spent = ranks_cpu_s() - before
        resident = max(rank.memory_info().rss for rank in ranks)
        for index in sorted({0, fields // 2, fields - 1}):
            check_answers(study.api, workload, [one["run"] for one in untimed + timed], index)

    values = len(timed) * workload.values_per_run * fields
    return {
        "rank_ns_per_value": 1e9 * spent / values,
        "solver_ns_per_value": 1e9 * hosts.total("client_cpu_s") / values,
        "rank_bytes": resident,
    }


def measure(workload: Shapes) -> Figures:
    shapes = {}
    for shape in workload.shapes.split(","):
        cells, steps, fields = map(int, shape.split("x"))
        shapes[shape] = measure_shape(
            dataclasses.replace(workload, cells=cells, steps=steps), fields
        )
        note(f"{shape}: {shapes[shape]}")
    ratios = {}
    for who in ("rank", "solver"):
        costs = [figures[f"{who}_ns_per_value"] for figures in shapes.values()]
        ratios[f"{who}_ratio"] = max(costs) / costs[0]
    return {**ratios, "shapes": shapes}


if __name__ == "__main__":
    run_benchmark(
        measure,
        Shapes(runs=120, cells=0, steps=0, ranks=4, concurrency=8, threads=2, staging_mb=400),
    )
