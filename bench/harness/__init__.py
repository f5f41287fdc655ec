"""What the benchmarks share: a metered cluster, synthetic solvers, and the check of the answers."""

from harness.attempts import Attempts, percentile
from harness.hosts import Hosts
from harness.study import Study
from harness.viewers import Viewers
from harness.workload import Figures, Workload, note, run_benchmark

__all__ = [
    "Attempts",
    "Figures",
    "Hosts",
    "Study",
    "Viewers",
    "Workload",
    "note",
    "percentile",
    "run_benchmark",
]
