"""Checks the records of a study on separate machines, and reports its figures.

bench/machines/README.md tells how to make them.
"""

import argparse
import base64
import json
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Iterator

import numpy as np

from harness import Attempts, Figures, Workload, percentile
from harness.answers import check_manifest, check_series
from harness.workload import WrongAnswer, rounded
from lockgate_time import SERVER_ROLES, kind_of, server_peaks, where_time_goes
from machines.machine import digest
from support.reference import estimator_of
from support.synthetic import Array

Line = dict[str, Any]

# Only freshness compares two machines' clocks.
_CLOCK_SKEW_S = 0.1
_FAULT_WINDOW_S = 60
_SERIES_AT_ONCE = 2000


class Records:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.attempts = Attempts.read(*folder.rglob("attempts-*.jsonl"))
        self.final = self.lines("final")[-1]
        self.manifest: list[int] = self.final["manifest"]
        self.options = self.lines("workload")[0]
        self.faults = sorted(self.lines("faults"), key=lambda fault: fault["time"])
        self.workload = Workload(
            **{key: self.options[key] for key in ("runs", "cells", "steps", "family", "seed")},
            ranks=self.options["study"]["server"]["ranks"],
            absolute_error=self.options["study"]["fields"]["depth"].get("absolute_error", 0),
        )

    def by_machine(self, kind: str) -> list[list[Line]]:
        files = sorted(self._folder.rglob(f"{kind}-*.jsonl"))
        return [list(map(json.loads, file.read_text().split("\n")[:-1])) for file in files]

    def lines(self, kind: str) -> list[Line]:
        return [line for lines in self.by_machine(kind) for line in lines]

    def answered(self, *kinds: str) -> list[Line]:
        return [line for kind in kinds for line in self.lines(kind) if "error" not in line]


def _pieces(answer: Line) -> Iterator[tuple[int, Array, Array, Array]]:
    served = np.frombuffer(base64.b64decode(answer["values"]), answer["dtype"])
    served = served.reshape(answer["shape"]).swapaxes(0, 1).reshape(3, answer["shape"][0], -1)
    cells, steps = (g.ravel() for g in np.meshgrid(np.arange(*answer["cells"]), answer["steps"]))
    for first in range(0, cells.size, _SERIES_AT_ONCE):
        part = slice(first, first + _SERIES_AT_ONCE)
        yield answer["runs"], cells[part], steps[part], served[..., part]


def _recompute(workload: Workload, manifest: list[int], estimator: Line, piece: Any) -> Array | str:
    runs, cells, steps, served = piece
    try:
        return check_series(workload, manifest[:runs], cells, steps, served, estimator)
    except WrongAnswer as wrong:
        return f"with {runs} runs, {wrong}"


def check_values(records: Records, violations: list[str]) -> Figures:
    """Recomputes the final sample, and every sample taken along the way."""
    estimator = estimator_of(records.final["study"])
    recompute = partial(_recompute, records.workload, records.manifest, estimator)
    earlier = [answer for answer in records.answered("answers") if answer["runs"] > 0]
    with ProcessPoolExecutor() as pool:
        final = list(pool.map(recompute, _pieces(records.final)))
        along = list(pool.map(recompute, (p for answer in earlier for p in _pieces(answer))))
    violations += [result for result in final + along if isinstance(result, str)]
    errors = np.hstack([r for r in final if not isinstance(r, str)] or [np.full((1, 1), np.nan)])
    return {
        "checked_pairs": errors.shape[1],
        "answers_recomputed": len(earlier),
        "rank_error_worst": float(errors.max()),
        "rank_error_mean": float(errors.mean()),
    }


def check_history(records: Records, violations: list[str]) -> Figures:
    """Every run once, and every answer a prefix of the manifest that is fresh when it is asked."""
    attempts, manifest = records.attempts, records.manifest
    try:
        if not any(ending["stopped"] for ending in records.lines("endings")):
            check_manifest(manifest, range(records.workload.runs))
        check_manifest(manifest, [attempt["run"] for attempt in attempts.counted])
    except WrongAnswer as wrong:
        violations.append(str(wrong))
    violations += [f"a poisoned run {a['run']} counted" for a in attempts.counted if a["poisoned"]]

    position = {run: index for index, run in enumerate(manifest)}
    acknowledged = np.array([(a["ended"], position.get(a["run"], 0) + 1) for a in attempts.counted])
    answers = records.answered("answers", "maps", "reads", "pages")
    shown = np.array([(answer["heard"], answer["runs"]) for answer in answers])
    for answer in answers:
        if answer["manifest"] != digest(manifest[: answer["runs"]]):
            violations.append(f"the manifest of epoch {answer['epoch']} was later changed")
        known = np.vstack(
            [
                acknowledged[acknowledged[:, 0] < answer["asked"] - _CLOCK_SKEW_S],
                shown[shown[:, 0] < answer["asked"]],
            ]
        )
        if answer["runs"] < known[:, 1].max(initial=0):
            violations.append(f"epoch {answer['epoch']} was stale when it was asked for")
    figures: Figures = {"answers_audited": len(answers)}
    # A whole map is read from the ranks, as in Python, or else relayed by a coordinator.
    names = (
        {"reads": "maps", "maps": "relayed_maps"} if records.lines("reads") else {"maps": "maps"}
    )
    for kind, name in (names | {"pages": "pages"}).items():
        times = [a["heard"] - a["asked"] for a in records.answered(kind) if a["runs"] > 0]
        figures[f"{name}_refused"] = len(records.lines(kind)) - len(records.answered(kind))
        figures |= {f"{name}_p{p}_s": percentile(times, p) for p in (50, 99) if times}
    return figures


def stated_error_figures(records: Records, violations: list[str]) -> Figures:
    """The servers' own verdict on every series. A series counts once for each percentile."""
    accuracy = records.final["accuracy"]
    field = accuracy["fields"]["depth"]
    outside = sum(each.get("outside", 0) for each in field["percentiles"])
    if field["broken_intervals"]:
        violations.append(f"{field['broken_intervals']} intervals miss their exact quantile")
    applies = records.final["study"]["stated_error"] or records.workload.absolute_error
    return {
        "cells_outside_stated_error": outside if applies else None,
        "series": field["series"],
        "overflowed_series": field.get("overflowed_series"),
        "verdict_s": accuracy["seconds"],
        "stated_error": field,
    }


def cpu_s_by_role(records: Records, start: float, end: float) -> dict[str, float]:
    """What each kind of process spent between the samples nearest outside those two moments."""
    spent: dict[str, float] = defaultdict(float)
    for lines in records.by_machine("meter"):
        last: dict[str, float] = {}
        for sample in (line for line in lines if "time" in line):
            for pid, process in sample["processes"].items():
                if sample["time"] > start:
                    spent[process["role"]] += max(0, process["cpu_s"] - last.get(pid, 0))
                last[pid] = process["cpu_s"]
            if sample["time"] >= end:
                break
    return dict(spent)


def server_cpu_s(by_role: dict[str, float]) -> float:
    return sum(by_role[role] for role in SERVER_ROLES)


def blocked_by_call(attempts: Attempts) -> Figures:
    """The parts of `blocked_share`."""
    total = sum(a["ended"] - a["attach"]["began"] for a in attempts.all)
    return {
        "attach": sum(a["attach"]["seconds"] for a in attempts.all) / total,
        "send": sum(attempts.send_times()) / total,
        "finish": sum(a["finish"]["seconds"] for a in attempts.all) / total,
    }


def fault_figures(records: Records) -> Figures:
    attempts = records.attempts
    acks = np.sort([attempt["ended"] for attempt in attempts.counted])
    recoveries = []
    calm = attempts.all
    for fault in records.faults:
        start, end = fault["time"], fault["time"] + _FAULT_WINDOW_S
        during = np.hstack([start, acks[(start < acks) & (acks < end)], acks[acks >= end][:1]])
        gap = np.diff(during).max(initial=0)
        met = Attempts(
            [a for a in attempts.all if start < a["ended"] and 0 < a["finish"]["began"] < end]
        )
        recoveries.append(
            {
                "fault": fault["fault"],
                "at_s": start - attempts.began,
                "longest_wait_s": percentile(met.ack_times(), 100),
                "longest_ack_gap_s": gap,
            }
        )
        calm = [a for a in calm if not (start < a["ended"] and a["finish"]["began"] < end)]
    if not recoveries:
        return {}
    return {"faults": recoveries, "outside_fault_windows": Attempts(calm).figures()}


def resource_figures(records: Records) -> Figures:
    roles: dict[str, Figures] = defaultdict(lambda: defaultdict(float))
    machines = [[s for s in lines if "time" in s] for lines in records.by_machine("meter")]
    kinds: dict[str, list[list[Line]]] = defaultdict(list)
    began = records.attempts.began
    for samples in machines:
        processes = {pid: p for sample in samples for pid, p in sample["processes"].items()}
        for process in processes.values():
            role = roles[process["role"]]
            role["cpu_s"] += process["cpu_s"]
            if process["role"] != "supervisor":  # whose count includes its dead children's
                role["written_bytes"] += process["written_bytes"]
                role["read_bytes"] += process["read_bytes"]
            role["peak_bytes_each"] = max(role["peak_bytes_each"], process["peak_bytes"])
        during = [s for s in samples if began <= s["time"]]
        kinds[kind_of(samples)].append(during or samples)

    def growth(group: list[list[Line]], key: str) -> int:
        return sum(samples[-1][key] - samples[0][key] for samples in group)

    def peak(group: list[list[Line]], key: str) -> int:
        return sum(max(sample[key] for sample in samples) for samples in group)

    return {
        "machines": len(machines),
        "processes": roles,
        "machine_kinds": {
            kind: {
                "count": len(group),
                "busy_share": growth(group, "busy_ticks") / max(1, growth(group, "all_ticks")),
                "sent_bytes": growth(group, "sent_bytes"),
                "peak_connections": peak(group, "connections"),
                "peak_kept_bytes": peak(group, "kept_bytes"),
                "peak_kept_bytes_each": max(peak([each], "kept_bytes") for each in group),
                "least_spare_memory_bytes": min(
                    sample["spare_memory_bytes"] for samples in group for sample in samples
                ),
                "kept_bytes": sum(samples[-1]["kept_bytes"] for samples in group),
            }
            for kind, group in kinds.items()
        },
    }


def plot(records: Records, file: Path) -> None:
    from matplotlib.figure import Figure

    attempts, window = records.attempts, 20
    ended = np.array([attempt["ended"] for attempt in attempts.counted]) - attempts.began
    times = np.arange(0, ended.max() + 1)
    counts = np.searchsorted(np.sort(ended), [times - window / 2, times + window / 2])
    figure = Figure(figsize=(11, 6), layout="constrained")
    top, bottom = figure.subplots(2, sharex=True)
    top.plot(times / 60, (counts[1] - counts[0]) / window * records.workload.values_per_run / 1e9)
    top.set(ylabel=f"10⁹ values acknowledged a second\n(mean of {window} s)", ylim=0)
    bottom.semilogy(ended / 60, attempts.ack_times(), ".", markersize=2)
    bottom.set(xlabel="minutes", ylabel="wait for the acknowledgment, s")
    for fault in records.faults:
        minute = (fault["time"] - attempts.began) / 60
        for axes in (top, bottom):
            axes.axvline(minute, color="firebrick", linewidth=0.8)
        top.text(minute, 0, " " + fault["fault"], rotation=90, ha="right", va="bottom", size=9)
    figure.savefig(file, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="a folder with every machine's records below it")
    parser.add_argument("--commit", default="", help="of the programs that ran")
    parser.add_argument("--plot", type=Path)
    arguments = parser.parse_args()

    records = Records(arguments.records)
    attempts, workload = records.attempts, records.workload
    violations: list[str] = []
    cpu_s = cpu_s_by_role(records, attempts.began, attempts.ended)
    values = len(attempts.counted) * workload.values_per_run
    figures = {
        "commit": arguments.commit,
        "runs": len(records.manifest),
        "planned_runs": workload.runs,
        **{key: getattr(workload, key) for key in ("cells", "steps", "ranks", "family")},
        "solver_ranks": records.options["ranks"],
        "run_seconds": records.options["seconds"],
        "most_attached": attempts.most_attached(),
        "poisoned_attempts": sum(attempt["poisoned"] for attempt in attempts.all),
        "epochs": records.final["epoch"],
        "wall_s": attempts.ended - attempts.began,
        "values_per_s": attempts.rate() * workload.values_per_run,
        "values_per_server_cpu_s": values / server_cpu_s(cpu_s),
        "cpu_s": cpu_s,
        **attempts.figures(),
        "blocked_by_call": blocked_by_call(attempts),
        "longest_wait_s": max(attempts.ack_times()),
        "longest_send_s": max(attempts.send_times()),
        "longest_admission_s": max(attempt["attach"]["seconds"] for attempt in attempts.all),
        **check_history(records, violations),
        **check_values(records, violations),
        **fault_figures(records),
        **resource_figures(records),
        **server_peaks(records.by_machine("meter")),
        "where_time_goes": where_time_goes(attempts, records.by_machine("meter")),
        **stated_error_figures(records, violations),
        "exports": records.lines("exports"),
    }
    for violation in violations[:20]:
        print(violation, file=sys.stderr)
    if arguments.plot:
        plot(records, arguments.plot)
    print(json.dumps({"violations": len(violations), **rounded(figures)}))
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
