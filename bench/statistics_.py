"""How right the further statistics are, on real servers: each is checked against the truth.

The file's name ends in an underscore, or it would hide Python's own module from every benchmark.
"""

from dataclasses import dataclass
from typing import Callable

from harness import Figures, note, run_benchmark
from harness.kept_values import measure_cost_of_keeping, measure_kept_values
from harness.moments import measure_moments
from harness.sampling import measure_stopping, measure_true_percentiles
from harness.sensitivity import measure_sensitivity
from support.cluster import BUILD


@dataclass(frozen=True)
class Options:
    only: str = ""  # one part's name
    trials: int = 200  # independent designs, where a figure is an average over those
    seed: int = 1
    scratch: str = str(BUILD)


_PARTS: dict[str, Callable[[Options], Figures]] = {
    "moments": lambda options: measure_moments(options.seed, options.scratch),
    "sensitivity": lambda options: measure_sensitivity(
        options.trials, options.seed, options.scratch
    ),
    "kept-values": lambda options: measure_kept_values(options.seed, options.scratch),
    "cost-of-keeping": lambda options: measure_cost_of_keeping(options.seed, options.scratch),
    "true-percentiles": lambda options: measure_true_percentiles(options.seed, options.scratch),
    "stopping": lambda options: measure_stopping(3 * options.trials, options.seed, options.scratch),
}


def measure(options: Options) -> Figures:
    figures: Figures = {}
    broken = 0
    for name in [options.only] if options.only else _PARTS:
        note(f"Measuring {name}")
        figures |= _PARTS[name](options)
        broken += figures.pop("broken_statements", 0)
    return {**figures, "broken_statements": broken, "correct": broken == 0}


if __name__ == "__main__":
    run_benchmark(measure, Options())
