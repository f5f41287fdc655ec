"""The solvers' own record of their attempts. Each time is that of the run's slowest rank."""

import json
from collections import Counter
from dataclasses import dataclass
from math import inf
from pathlib import Path
from typing import Any, Optional, Sequence

import numpy as np

from harness.workload import Figures

Attempt = dict[str, Any]


def percentile(samples: Sequence[float], percent: float) -> float:
    """Infinite if there are no samples, because nothing came in that time."""
    return float(np.percentile(samples, percent, method="inverted_cdf")) if samples else inf


def _duration(attempt: Attempt) -> float:
    return attempt["ended"] - attempt["attach"]["began"]


def _in_calls(attempt: Attempt) -> float:
    calls = [attempt["attach"], *attempt["sends"], attempt["finish"]]
    return sum(call["seconds"] for call in calls)


def _lost(attempt: Attempt) -> bool:
    return attempt["outcome"] != "counted" and not attempt["poisoned"]


@dataclass(frozen=True)
class Attempts:
    all: list[Attempt]

    @staticmethod
    def read(*records: Path) -> "Attempts":
        lines = (line for record in records for line in record.read_text().split("\n")[:-1])
        return Attempts([json.loads(line) for line in lines])

    @property
    def counted(self) -> list[Attempt]:
        return [attempt for attempt in self.all if attempt["outcome"] == "counted"]

    @property
    def began(self) -> float:
        return min(attempt["attach"]["began"] for attempt in self.all)

    @property
    def ended(self) -> float:
        return max(attempt["ended"] for attempt in self.all)

    def ending(self, start: float, end: float = inf) -> "Attempts":
        return Attempts([attempt for attempt in self.all if start <= attempt["ended"] < end])

    def rate(self, start: Optional[float] = None, end: Optional[float] = None) -> float:
        """Runs acknowledged each second, by default from the first start to the last end."""
        start, end = start or self.began, end or self.ended + 1e-3
        return len(self.ending(start, end).counted) / (end - start)

    def send_times(self, start: float = 0, end: float = inf) -> list[float]:
        calls = (call for attempt in self.all for call in attempt["sends"])
        return [call["seconds"] for call in calls if start <= call["began"] < end]

    def ack_times(self) -> list[float]:
        return [attempt["finish"]["seconds"] for attempt in self.counted]

    def most_attached(self) -> int:
        admitted = [attempt for attempt in self.all if attempt["attempt"]]
        changes = [(a["attach"]["began"] + a["attach"]["seconds"], 1) for a in admitted]
        changes += [(attempt["ended"], -1) for attempt in admitted]
        return int(np.cumsum([change for _, change in sorted(changes)]).max())

    def blocked_share(self) -> float:
        """Time in Quorra's calls, and all of any attempt that it lost, over the solvers' time."""
        blocked = sum(_duration(a) if _lost(a) else _in_calls(a) for a in self.all)
        return blocked / sum(map(_duration, self.all))

    def figures(self) -> Figures:
        acks, sends = self.ack_times(), self.send_times()
        return {
            "runs_counted": len(self.counted),
            "runs_lost": sum(map(_lost, self.all)),
            **({"lost_because": dict(self.errors())} if self.errors() else {}),
            "blocked_share": self.blocked_share(),
            "admission_p99_s": percentile([a["attach"]["seconds"] for a in self.all], 99),
            "send_p50_s": percentile(sends, 50),
            "send_p99_s": percentile(sends, 99),
            "ack_p50_s": percentile(acks, 50),
            "ack_p99_s": percentile(acks, 99),
            "ack_max_s": max(acks),
        }

    def errors(self) -> list[tuple[str, int]]:
        return Counter(a["error"] for a in self.all if _lost(a)).most_common(3)
