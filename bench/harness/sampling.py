"""How often confidence intervals hold the true percentiles, also once a study stops early."""

import itertools
from typing import Callable

import numpy as np
from scipy import stats

from harness.moments import send_runs
from harness.study import Study
from harness.workload import Figures, Workload
from support.synthetic import Array

_RUNS = 4000
_UNCOUNTED = 20
_SERIES = 1024  # of each family
_DRAWN_SERIES = 128
_PERCENTILES = np.array([1, 5, 50, 95, 99])
_PLANES = "estimate,confidence_lower,confidence_upper"
# Rising functions of a normal value, so the true percentiles are known.
_FAMILIES: dict[str, Callable[[Array], Array]] = {
    "normal": lambda z: z,
    "lognormal": lambda z: np.exp(2 * z),
    "70% dry": lambda z: np.maximum(z - 0.52, 0),
}


def _largest_last(z: Array) -> Array:
    """Each series' largest values go to the last runs, and the rest keep their order."""
    largest = z >= np.sort(z, axis=0)[-_UNCOUNTED]
    return np.take_along_axis(z, np.argsort(largest, axis=0, kind="stable"), axis=0)


def _coverage(error: float, uncounted: int, seed: int, scratch: str) -> dict[str, Array]:
    """For each family and percentile. The uncounted runs have every series' largest values."""
    even = {"distribution": "uniform", "min": 0, "max": 1}
    changes = {"seed": seed, "parameters": {f"x{i}": even for i in range(_DRAWN_SERIES)}}
    cells = len(_FAMILIES) * _SERIES + _DRAWN_SERIES
    workload = Workload(_RUNS, cells, 1, ranks=3, concurrency=40, error=error, scratch=scratch)
    with Study(workload, changes) as study:
        design = [list(run["parameters"].values()) for run in study.api.json("/v1/runs")["runs"]]
        random = np.random.default_rng(seed)
        scores = {name: random.standard_normal((_RUNS, _SERIES)) for name in _FAMILIES}
        scores["default design"] = stats.norm.ppf(design)
        shapes = [*_FAMILIES.values(), _FAMILIES["normal"]]
        arranged = (_largest_last(z) if uncounted else z for z in scores.values())
        sent = np.hstack([shape(z) for shape, z in zip(shapes, arranged)])
        counted = _RUNS - uncounted
        if uncounted:
            claims = [{"run": run, "attempt": 1, "owner": "slow"} for run in range(counted, _RUNS)]
            study.api.json("/v1/claims", {"claims": claims})
        send_runs(study, lambda run: [("depth", sent[run])], range(counted))
        _, lower, upper = study.api.maps(planes=_PLANES)[1][:, :, 0].swapaxes(0, 1)
    covered = {}
    ends = itertools.accumulate(z.shape[1] for z in scores.values())
    for (name, z), shape, end in zip(scores.items(), shapes, ends):
        truth = shape(stats.norm.ppf(_PERCENTILES / 100))[:, None]
        own = slice(end - z.shape[1], end)
        covered[name] = np.mean((lower[:, own] <= truth) & (truth <= upper[:, own]), axis=1)
    return covered


def measure_true_percentiles(seed: int, scratch: str) -> Figures:
    worst = {}
    for error, uncounted in itertools.product((0, 2), (0, _UNCOUNTED)):
        case = f"{f'error {error}' if error else 'bracketed'}, {uncounted} uncounted"
        covered = _coverage(error, uncounted, seed, scratch)
        worst[case] = {name: float(shares.min()) for name, shares in covered.items()}
    least = min(min(families.values()) for families in worst.values())
    return {"true_percentile_coverages": worst, "true_percentile_coverage": least}


def measure_stopping(trials: int, seed: int, scratch: str) -> Figures:
    """Each field is a trial: one normal series, whose p95 is wanted within 0.2 deviations.

    A trial's answer is that of the first declared count at which the servers find its tolerance
    met. The error is 0, so that no bound of the estimator's widens the interval.
    """
    counts, tolerance, truth = [250, 500, 1000, 2000], 0.2, stats.norm.ppf(0.95)
    names = [f"trial{trial}" for trial in range(trials)]
    changes = {
        "percentiles": [95],
        "error": 0,
        "fields": {name: {"tolerance": tolerance} for name in names},
        "runs": {"stop_at": counts[:-1]},
    }
    sent = np.random.default_rng(seed).standard_normal((counts[-1], trials, 1))
    answers: dict[str, list[float]] = {}
    workload = Workload(counts[-1], 1, 1, ranks=2, concurrency=16, error=2, scratch=scratch)
    with Study(workload, changes) as study:
        for first, count in zip([0, *counts], counts):
            study.api.json("/v1/settings", {"run_count": count})
            send_runs(study, lambda run: zip(names, sent[run]), range(first, count))
            for name, judged in study.api.json("/v1/tolerances")["fields"].items():
                if name not in answers and (judged["met"] or count == counts[-1]):
                    answers[name] = [count, *study.api.maps(name, planes=_PLANES)[1].ravel()]
    runs, estimate, lower, upper = np.array(list(answers.values())).T
    return {
        "coverage_after_stopping": float(np.mean((lower <= truth) & (truth <= upper))),
        "outside_tolerance_after_stopping": float(np.mean(np.abs(estimate - truth) > tolerance)),
        "mean_runs_until_stopping": float(runs.mean()),
        "stopping_trials": trials,
    }
