"""Served moments against the exact ones, and what they add to the log."""

from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterable, Optional

import numpy as np

import quorra
from harness.study import Study
from harness.workload import Figures, Workload
from support.cluster import ROOT, wait_until
from support.reference import MOMENTS, exact_moments
from support.synthetic import Array

_RUNS = 4000
_SERIES = 1024  # of each family


def send_runs(
    study: Study,
    fields_of: Callable[[int], Iterable[tuple[str, Array]]],
    runs: Optional[range] = None,
) -> None:
    """Those runs, or else all, of a study that has one step, a few at a time."""

    def solve(run: int) -> None:
        with quorra.attach(np.arange(study.workload.cells), dir=study.cluster.dir, run=run) as one:
            for field, values in fields_of(run):
                one.send(field, 0, values)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(solve, runs or range(study.workload.runs)))


def _families(seed: int) -> dict[str, Array]:
    """Each is [run, series]."""
    random = np.random.default_rng(seed)
    z = random.standard_normal((_RUNS, _SERIES))
    dam = np.load(ROOT / "tests/data/dambreak.npz")
    real = np.hstack([dam[field] for field in ("alpha", "p", "u")])
    return {
        "normal": z,
        "offset": 1e5 + z,
        "lognormal": np.exp(2 * z),
        "heavy-tailed": random.standard_t(3, z.shape),
        "70% dry": 12.3 + np.maximum(z - 0.52, 0),
        "99% dry": np.maximum(z - 2.33, 0),
        "dam break": real[:, np.ptp(real, axis=0) > 0],
    }


def _standard_errors(values: Array) -> Array:
    """Of the four moments, from each run's influence on them."""
    mean, sd, skewness, kurtosis = exact_moments(values)
    z = (values - mean) / sd
    v = z * z - 1
    influences = [
        sd * z,
        sd * v / 2,
        z**3 - 3 * z - 1.5 * skewness * v,
        z**4 - 4 * skewness * z - 2 * kurtosis * v,
    ]
    return np.array([one.std(axis=0) for one in influences]) / np.sqrt(len(values))


def _accuracy(seed: int, scratch: str) -> Figures:
    families = _families(seed)
    sent = np.hstack(list(families.values()))
    fields = {name: {"precision": name, "moments": True} for name in ("float32", "float64")}
    workload = Workload(_RUNS, sent.shape[1], 1, ranks=3, scratch=scratch)
    with Study(workload, {"fields": fields}) as study:
        send_runs(study, lambda run: [(name, sent[run]) for name in fields])
        asked = {"statistics": ",".join(MOMENTS), "planes": "estimate,lower,upper"}
        narrow, wide = (study.api.maps(name, **asked)[1][:, :, 0].swapaxes(0, 1) for name in fields)
    exact, units = exact_moments(sent), _standard_errors(sent)
    ends = np.cumsum([values.shape[1] for values in families.values()])

    def by_family(estimates: Array, truth: Array) -> dict[str, float]:
        parts = np.split((estimates - truth) / units, ends[:-1], axis=1)
        return {name: np.mean(one**2, axis=1).max() ** 0.5 for name, one in zip(families, parts)}

    # No float32 is nearer to the mean of 100,000 +- 1 than a seventh of a standard error, on the
    # whole. So the first row forgives half a step, and the second shows what that hides.
    half_step = np.spacing(np.abs(narrow[0])).astype(float) / 2  # the least has no half in float32
    errors = {
        "float32": by_family(narrow[0], exact + np.clip(narrow[0] - exact, -half_step, half_step)),
        "float32_with_its_rounding": by_family(narrow[0], exact),
        "float64": by_family(wide[0], exact),
    }
    inside = [(lower <= exact) & (exact <= upper) for _, lower, upper in (narrow, wide)]
    return {
        "moment_errors": errors,
        "moment_error": max(*errors["float32"].values(), *errors["float64"].values()),
        "checked_moments": np.size(inside),
        "broken_statements": int(np.size(inside) - np.count_nonzero(inside)),
    }


def _log_bytes_per_value(moments: bool, scratch: str) -> float:
    """On normal values, since dry ones cost less."""
    workload = Workload(_RUNS, 32_768, 2, ranks=2, concurrency=32, moments=moments, scratch=scratch)
    with Study(workload) as study:
        study.play()
        study.check()
        values = workload.runs * workload.values_per_run
        wait_until(lambda: study.rank_totals()["values_folded"] >= values, "the ranks' reports")
        totals = study.rank_totals()
    return totals["code_bytes"] / totals["values_folded"]


def measure_moments(seed: int, scratch: str) -> Figures:
    without, with_them = (_log_bytes_per_value(moments, scratch) for moments in (False, True))
    return {
        **_accuracy(seed, scratch),
        "log_bytes_per_value": without,
        "extra_log_bytes_per_value": with_them - without,
    }
