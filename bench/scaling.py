"""How throughput grows with ranks and cores, and how the cost of a value changes with size."""

from contextlib import ExitStack
from dataclasses import dataclass, replace

from harness import Figures, Study, Workload, note, percentile, run_benchmark


@dataclass(frozen=True)
class Scaling(Workload):
    """`cells` is one rank's share, and `ranks` the most."""

    parts: str = "ranks,apart,cores,size"


def trial(workload: Workload) -> Figures:
    with Study(workload) as study:
        before = study.meter.cpu_s_by_role()
        attempts = study.play()
        study.meter.stop()
        study.check()
    cpu_s = {role: total - before[role] for role, total in study.meter.cpu_s_by_role().items()}
    values, wall_s = workload.runs * workload.values_per_run, attempts.ended - attempts.began
    figures = {
        "values_per_s": values / wall_s,
        "ns_per_value": 1e9 * sum(cpu_s.values()) / values,
        "cores_per_rank": cpu_s["rank"] / wall_s / workload.ranks,
        "coordinator_cores": cpu_s["coordinator"] / wall_s,
        "ack_p99_s": percentile(attempts.ack_times(), 99),
    }
    size = f"{workload.ranks} ranks x {workload.threads}, {workload.runs} runs x {workload.cells}"
    note(f"{size}: " + ", ".join(f"{name} {value:.3g}" for name, value in figures.items()))
    return figures


def efficiency(trials: dict[int, Figures]) -> float:
    """The largest trial's throughput for each unit, against the smallest's."""
    few, many = min(trials), max(trials)
    return trials[many]["values_per_s"] / many / (trials[few]["values_per_s"] / few)


def over_ranks(base: Scaling) -> Figures:
    """A lone rank has no backup, so only one replica keeps the work the same from 1 rank up."""

    def series(counts: list[int], replicas: int) -> dict[int, Figures]:
        return {
            n: trial(replace(base, ranks=n, cells=n * base.cells, replicas=replicas))
            for n in counts
        }

    doublings = [1 << power for power in range(base.ranks.bit_length())]
    single, replicated = series(doublings, 1), series([2, base.ranks], 2)
    return {
        "scaling_efficiency": efficiency(single),
        "replicated_efficiency": efficiency(replicated),
        "by_ranks": single,
        "by_ranks_replicated": replicated,
    }


def with_ranks_apart(base: Scaling) -> Figures:
    """What the machine allows: as many ranks at once, each a study that waits for no other."""
    with ExitStack() as stack:
        studies = [stack.enter_context(Study(replace(base, ranks=1))) for _ in range(base.ranks)]
        before = sum(study.meter.cpu_s_by_role()["rank"] for study in studies)
        hosts = [study.start_runs() for study in studies]
        records = [study.wait_for(each) for study, each in zip(studies, hosts)]
        cpu_s = sum(study.meter.cpu_s_by_role()["rank"] for study in studies) - before
        for study in studies:
            study.check()
    wall_s = sum(attempts.ended - attempts.began for attempts in records) / base.ranks
    values = base.ranks * base.runs * base.values_per_run
    return {
        "apart": {"values_per_s": values / wall_s, "cores_per_rank": cpu_s / wall_s / base.ranks}
    }


def over_cores(base: Scaling) -> Figures:
    trials = {n: trial(replace(base, ranks=1, threads=n, cells=n * base.cells)) for n in (1, 4)}
    return {"core_efficiency": efficiency(trials), "by_cores": trials}


def over_size(base: Scaling) -> Figures:
    small = replace(
        base, ranks=4, runs=base.runs // 2, threads=2, concurrency=base.concurrency // 2
    )
    cost = trial(small)["ns_per_value"]
    more_runs = trial(replace(small, runs=10 * small.runs))["ns_per_value"]
    more_cells = trial(replace(small, cells=10 * small.cells))["ns_per_value"]
    return {"cost_ratio_10x_runs": more_runs / cost, "cost_ratio_10x_cells": more_cells / cost}


def measure(workload: Scaling) -> Figures:
    parts = {
        "ranks": over_ranks,
        "apart": with_ranks_apart,
        "cores": over_cores,
        "size": over_size,
    }
    figures: Figures = {}
    for name in workload.parts.split(","):
        figures |= parts[name](workload)
    if "by_ranks" in figures and "apart" in figures:
        together = figures["by_ranks"][max(figures["by_ranks"])]
        figures["share_of_apart"] = together["values_per_s"] / figures["apart"]["values_per_s"]
    return figures


if __name__ == "__main__":
    run_benchmark(
        measure,
        Scaling(
            runs=2000,
            cells=62_500,
            steps=20,
            ranks=8,
            concurrency=200,
            threads=1,
            pin=True,
            staging_mb=1500,
        ),
    )
