"""Where the time of a study on separate machines went, by the meters and the solvers' records."""

from collections import Counter, defaultdict
from typing import Any, Callable, Sequence

import numpy as np

from harness import Attempts, Figures, percentile

Line = dict[str, Any]

SERVER_ROLES = ("rank", "coordinator", "etcd", "supervisor")
_SOLVER = "quorra-synthetic-host"
_MOMENT_S = 5
_LAST_RUNS = 10


def _samples(machines: list[list[Line]]) -> list[list[Line]]:
    return [[line for line in lines if "time" in line] for lines in machines]


def kind_of(samples: list[Line]) -> str:
    roles = {process["role"] for sample in samples for process in sample["processes"].values()}
    return "solver" if _SOLVER in roles else "rank" if "rank" in roles else "other"


def _greatest_total(machines: list[list[Line]], amount: Callable[[Line], float]) -> int:
    """At any one moment. A machine counts only between its first sample and its last."""
    times = [[sample["time"] for sample in samples] for samples in machines]
    moments: Any = np.arange(min(map(min, times)), max(map(max, times)), _MOMENT_S)
    each = [np.interp(moments, t, list(map(amount, s)), 0, 0) for t, s in zip(times, machines)]
    return int(np.sum(each, axis=0).max())


def server_peaks(machines: list[list[Line]]) -> Figures:
    """The memory is each process's own peak, added up, and then the most that was seen at once."""

    def memory(sample: Line, key: str) -> int:
        return sum(p[key] for p in sample["processes"].values() if p["role"] in SERVER_ROLES)

    machines = _samples(machines)
    return {
        "server_peak_bytes": sum(max(memory(s, "peak_bytes") for s in each) for each in machines),
        "server_bytes_at_once": _greatest_total(machines, lambda s: memory(s, "resident_bytes")),
        "disk_bytes_at_once": _greatest_total(machines, lambda s: s["kept_bytes"]),
    }


def _marks(times: Sequence[float], began: float) -> Figures:
    shares = {"half_s": 50, "nine_tenths_s": 90, "last_s": 100}
    return {name: percentile(times, share) - began for name, share in shares.items()}


def _shares(machines: list[list[Line]], start: float, end: float) -> Figures:
    """Of the cores' time, and of the disks'. A thread's figures are cores, for each machine."""
    ticks: Counter[str] = Counter()
    threads: dict[str, Any] = defaultdict(lambda: np.zeros(2))
    seconds = disk_s = sent = 0.0
    for samples in machines:
        during = [sample for sample in samples if start <= sample["time"] <= end]
        for before, after in zip(during, during[1:]):
            ticks.update({k: max(0, n - before["ticks"][k]) for k, n in after["ticks"].items()})
            seconds += after["time"] - before["time"]
            disk_s += max(0, after["disk_busy_s"] - before["disk_busy_s"])
            sent += max(0, after["sent_bytes"] - before["sent_bytes"])
            for pid, process in after["processes"].items():
                earlier = before["processes"].get(pid, {"threads": {}})["threads"]
                for name, now in process["threads"].items():
                    grown = np.subtract(now, earlier.get(name, 0))
                    threads[f"{process['role']} {name}"] += np.maximum(grown, 0)
    return {
        "cores": {name: count / ticks.total() for name, count in ticks.items()},
        "disk_busy": disk_s / seconds,
        "sent_bytes_per_s_each": sent / seconds,
        "threads": {
            name: {"running": ran / seconds, "waiting_for_a_core": waited / seconds}
            for name, (ran, waited) in sorted(threads.items())
        },
    }


def where_time_goes(attempts: Attempts, machines: list[list[Line]]) -> Figures:
    machines, began = _samples(machines), attempts.began
    counted = sorted(attempts.counted, key=lambda attempt: attempt["ended"])
    ends = [attempt["ended"] for attempt in counted]
    kinds = defaultdict(list)
    for samples in machines:
        kinds[kind_of(samples)].append(samples)
    solved_until = [
        max(s["time"] for s in samples if kind_of([s]) == "solver") for samples in kinds["solver"]
    ]
    computing = [a["finish"]["began"] - a["attach"]["began"] for a in counted]
    return {
        "runs_started": _marks([attempt["attach"]["began"] for attempt in counted], began),
        "runs_acknowledged": _marks(ends, began),
        "solver_machines_done": _marks(solved_until, began),
        "solvers_s": sum(a["ended"] - a["attach"]["began"] for a in attempts.all),
        "run_s": {f"p{p}": percentile(computing, p) for p in (50, 99, 100)},
        "until_nine_tenths": {
            kind: _shares(group, began, percentile(ends, 90)) for kind, group in kinds.items()
        },
        "last_runs": [
            {
                "attempt": attempt["attempt"],
                "began_s": attempt["attach"]["began"] - began,
                "run_s": run_s,
                "wait_s": attempt["finish"]["seconds"],
            }
            for attempt, run_s in list(zip(counted, computing))[-_LAST_RUNS:]
        ],
    }
