"""A benchmark's options, and its way of starting and ending."""

import argparse
import dataclasses
import functools
import json
import math
import signal
import sys
from dataclasses import asdict, dataclass
from typing import Any, Callable, NoReturn, TypeVar

from support.synthetic import BUILD, Ensemble

Figures = dict[str, Any]


class WrongAnswer(Exception):
    pass


@dataclass(frozen=True)
class Workload:
    """Each member, here or in a subclass, is an option. docs/evidence/benchmarks.md describes
    them."""

    runs: int
    cells: int
    steps: int
    ranks: int
    concurrency: int = 300
    solver_ranks: int = 1
    partition: str = "block"
    family: str = "normal"
    seed: int = 1
    replicas: int = 2
    precision: str = "float32"
    estimator: str = "bracketed"
    error: float = 0
    absolute_error: float = 0
    moments: bool = False
    inputs: int = 0  # of the sensitivity; the values do not depend on them
    avx2: bool = False
    threads: int = 0
    pin: bool = False
    staging_mb: int = 0
    checked_pairs: int = 5000
    scratch: str = str(BUILD)
    keep: bool = False

    @functools.cached_property
    def ensemble(self) -> Ensemble:
        return Ensemble(self.family, self.cells, self.steps, self.seed)

    @property
    def values_per_run(self) -> int:
        return self.cells * self.steps

    @property
    def run_bytes(self) -> int:
        """One run's size in the field's precision, which is how it is kept and staged."""
        return self.values_per_run * (8 if self.precision == "float64" else 4)


W = TypeVar("W", bound=Any)  # a dataclass of options, usually a Workload


def note(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def _with_options(defaults: W) -> W:
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    for field in dataclasses.fields(defaults):
        option, default = "--" + field.name.replace("_", "-"), getattr(defaults, field.name)
        if field.type is bool:
            parser.add_argument(option, action=argparse.BooleanOptionalAction, default=default)
        else:
            parser.add_argument(option, type=field.type, default=default, help=f"({default})")
    return dataclasses.replace(defaults, **vars(parser.parse_args()))


def rounded(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: rounded(item) for key, item in value.items()}
    if isinstance(value, list):
        return [rounded(item) for item in value]
    if isinstance(value, float):
        return float(f"{value:.4g}") if math.isfinite(value) else None
    return value


def run_benchmark(measure: Callable[[W], Figures], defaults: W) -> NoReturn:
    """Prints the figures as one line of JSON, with any options that differ from the defaults."""
    workload = _with_options(defaults)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    try:
        figures: Figures = {"correct": True, **measure(workload)}
    except WrongAnswer as wrong:
        figures = {"correct": False, "error": str(wrong)}
    changed = dict(sorted(asdict(workload).items() - asdict(defaults).items()))
    print(json.dumps({**rounded(figures), "options": changed}))
    sys.exit(0 if figures["correct"] else 1)
