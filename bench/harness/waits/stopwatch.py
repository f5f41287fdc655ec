"""Times the waits that were chosen, each in turn with its floor."""

import fnmatch
import os
import resource
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, NamedTuple, Optional, Sequence

from harness.workload import Figures, note
from support.cluster import QUORRA, Argument

_BLOCK_BYTES = 4 << 20


class Taken(NamedTuple):
    s: float
    cpu_s: Optional[float] = None
    output: str = ""


def _children_cpu_s() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def call(*command: Argument, check: bool = True, **options: Any) -> Taken:
    """`options` are for subprocess.run()."""
    words = list(map(str, command))
    began, before = time.monotonic(), _children_cpu_s()
    done = subprocess.run(
        words, stdin=subprocess.DEVNULL, capture_output=True, text=True, **options
    )
    taken = Taken(time.monotonic() - began, _children_cpu_s() - before, done.stdout)
    if check and done.returncode:
        raise RuntimeError(f"{' '.join(words)} failed:\n{done.stdout}{done.stderr}")
    return taken


def start_s() -> float:
    return call(QUORRA, "--version").s


def disk_s(folder: Path, size: int) -> float:
    """The seconds to write and sync so many bytes."""
    block, file = os.urandom(min(size, _BLOCK_BYTES)), folder / "plain"
    began = time.monotonic()
    with open(file, "wb") as out:
        for done in range(0, size, _BLOCK_BYTES):
            out.write(block[: size - done])
        out.flush()
        os.fsync(out.fileno())
    seconds = time.monotonic() - began
    file.unlink()
    return seconds


class Stopwatch:
    def __init__(self, patterns: Sequence[str], repeats: int) -> None:
        self.repeats = repeats
        self.figures: Figures = {}
        self.offered: dict[str, None] = {}  # the names that wants() has seen, in order
        self._patterns = patterns
        self._trials: dict[str, list[tuple[Taken, float]]] = {}

    def wants(self, *names: str) -> bool:
        self.offered |= dict.fromkeys(names)
        return any(fnmatch.filter(names, pattern) for pattern in self._patterns)

    def record(self, name: str, taken: Taken, floor_s: float, floor: str) -> None:
        """Adds a trial, if the wait was chosen. `floor` says what the floor is."""
        if not self.wants(name):
            return
        note(f"{name}: {taken.s:.3f} s, floor {floor_s:.3f}")
        trials = self._trials.setdefault(name, [])
        trials.append((taken, floor_s))
        s = statistics.median(one.s for one, _ in trials)
        floor_s = statistics.median(one for _, one in trials)
        figures = {"s": s, "floor_s": floor_s, "times_the_floor": s / floor_s, "floor": floor}
        if taken.cpu_s is not None:
            figures["cpu_s"] = statistics.median(one.cpu_s or 0 for one, _ in trials)
        self.figures[name] = figures | {"worst_s": max(one.s for one, _ in trials)}

    def compare(
        self, name: str, wait: Callable[[], Taken], floor_s: Callable[[], float], floor: str
    ) -> None:
        for _ in range(self.repeats * self.wants(name)):
            self.record(name, wait(), floor_s(), floor)

    def beside_a_start(self, name: str, wait: Callable[[], Taken]) -> None:
        self.compare(name, wait, start_s, "quorra --version")
