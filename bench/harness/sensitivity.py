"""Served shares of the variance against the known indices of some models.

One study holds many trials. Each has parameters of its own, and a field for each model.
"""

from statistics import NormalDist
from typing import Callable, Iterator

import numpy as np

from harness.moments import send_runs
from harness.study import Study
from harness.workload import Figures, Workload
from support.synthetic import Array

_RUNS = 1000
_INPUTS = 10  # of each trial; a model takes the first few
_TRIALS_IN_A_STUDY = 50
_G_WEIGHTS = np.array([0, 1, 4.5, 9, *[99] * 6])
_SCORES = np.linspace(-6, 6, 24_001)
_SHARES_BELOW = [NormalDist().cdf(score) for score in _SCORES]

# Takes each input's quantile, along the last axis.
Model = Callable[[Array], Array]


def _ishigami(u: Array) -> Array:
    x = np.pi * (2 * u - 1)
    return np.sin(x[..., 0]) * (1 + 0.1 * x[..., 2] ** 4) + 7 * np.sin(x[..., 1]) ** 2


def _g(u: Array) -> Array:
    return np.prod((np.abs(4 * u - 2) + _G_WEIGHTS) / (1 + _G_WEIGHTS), axis=-1)


def _river(u: Array) -> Array:
    """The water's height above a dyke, as in Iooss and Lemaitre (2015)."""

    def triangular(i: int, low: float, high: float) -> Array:
        centred = 2 * u[..., i] - 1
        return low + (high - low) * (1 + np.sign(centred) * (1 - np.sqrt(1 - np.abs(centred)))) / 2

    least, most = np.exp(-np.exp((1013 - np.array([500, 3000])) / 558))
    flow = 1013 - 558 * np.log(-np.log(least + (most - least) * u[..., 0]))
    friction = 30 + 8 * np.interp(0.0304 + 0.9696 * u[..., 1], _SHARES_BELOW, _SCORES)
    bed = triangular(2, 49, 51)
    slope = (triangular(3, 54, 56) - bed) / triangular(6, 4990, 5010)
    depth = (flow / (triangular(7, 295, 305) * friction * np.sqrt(slope))) ** 0.6
    return bed + depth - (7 + 2 * u[..., 4]) - triangular(5, 55, 56)


_MODELS: dict[str, tuple[int, Model]] = {
    "ishigami": (3, _ishigami),
    "g": (10, _g),
    "flood": (8, _river),
    "dry_flood": (8, lambda u: np.maximum(_river(u) + 10, 0)),  # wet in a fifth of the runs
}


def _pick_freeze(name: str, groups: int, random: np.random.Generator) -> Array:
    """[first-order or total, input], by Martinez's estimator, from inputs + 2 runs a group."""
    inputs, model = _MODELS[name]
    a, b = random.random((2, groups, inputs))
    ends = [model(b), model(a)]
    mixed = (model(np.where(one, b, a)) for one in np.eye(inputs, dtype=bool))
    first, rest = np.nan_to_num([np.corrcoef([one, *ends])[0, 1:] for one in mixed]).T
    return np.array([first, 1 - rest])


def _true_indices(name: str) -> Array:
    if name == "ishigami":
        return np.array([[0.3139, 0.4424, 0], [0.5576, 0.4424, 0.2437]])
    if name == "g":
        own = 1 / (3 * (1 + _G_WEIGHTS) ** 2)
        whole = np.prod(1 + own)
        return np.array([own, own * whole / (1 + own)]) / (whole - 1)
    return _pick_freeze(name, 1 << 21, np.random.default_rng(0))  # to about 0.2 points


def _serve(trials: int, seed: int, scratch: str) -> dict[str, list[Array]]:
    """By model and trial, [statistic, estimate or margin]: the shares, and the unexplained."""
    names = [[f"x{trial}_{i}" for i in range(_INPUTS)] for trial in range(trials)]
    fields = {
        f"{model}{trial}": (model, names[trial][:inputs])
        for model, (inputs, _) in _MODELS.items()
        for trial in range(trials)
    }
    even = {"distribution": "uniform", "min": 0, "max": 1}
    changes = {
        "seed": seed,
        "design": {"sampling": "monte-carlo"},  # the default, a Latin hypercube, does better
        "parameters": {name: even for some in names for name in some},
        "fields": {field: {"sensitivity": inputs} for field, (_, inputs) in fields.items()},
    }
    served: dict[str, list[Array]] = {model: [] for model in _MODELS}
    with Study(Workload(_RUNS, 1, 1, ranks=2, scratch=scratch), changes) as study:
        rows = [run["parameters"] for run in study.api.json(f"/v1/runs?limit={_RUNS}")["runs"]]
        values = {
            field: _MODELS[model][1](np.array([[row[name] for name in inputs] for row in rows]))
            for field, (model, inputs) in fields.items()
        }

        def fields_of(run: int) -> Iterator[tuple[str, Array]]:
            return ((field, series[run : run + 1]) for field, series in values.items())

        send_runs(study, fields_of)
        for field, (model, inputs) in fields.items():
            statistics = ",".join([*(f"sensitivity:{name}" for name in inputs), "unexplained"])
            maps = study.api.maps(field, statistics=statistics, planes="estimate,rank_error")[1]
            served[model].append(maps[:, :, 0, 0])
    return served


def _worst_points(estimates: Array, truth: Array) -> float:
    return 100 * float(np.sqrt(np.mean((estimates - truth) ** 2, axis=0)).max())


def _judge(name: str, served: Array, random: np.random.Generator) -> Figures:
    first, total = _true_indices(name)
    shares, margins, unexplained = served[:, :-1, 0], served[:, :-1, 1], served[:, -1:, 0]
    low, high = shares - margins, shares + unexplained + margins
    stated = (low <= np.minimum(first, total)) & (np.maximum(first, total) <= high)
    frozen = [_pick_freeze(name, _RUNS // (len(first) + 2), random)[0] for _ in served]
    return {
        "error": _worst_points(shares, first),
        "pick_freeze_error": _worst_points(np.array(frozen), first),
        "coverage": float(stated.mean(axis=0).min()),
        "first_order_coverage": float((np.abs(shares - first) <= margins).mean(axis=0).min()),
        "widest_margin": 100 * float(margins.mean(axis=0).max()),
    }


def measure_sensitivity(trials: int, seed: int, scratch: str) -> Figures:
    studies = [
        _serve(min(_TRIALS_IN_A_STUDY, trials - first), seed * trials + first, scratch)
        for first in range(0, trials, _TRIALS_IN_A_STUDY)
    ]
    random = np.random.default_rng(seed)
    models = {
        name: _judge(name, np.array([one for study in studies for one in study[name]]), random)
        for name in _MODELS
    }
    return {
        "sensitivity_models": models,
        "sensitivity_error": max(model["error"] for model in models.values()),
        "sensitivity_coverage": min(model["coverage"] for model in models.values()),
    }
