"""Checks served maps against values that are recomputed from scratch."""

from collections import Counter
from typing import Collection, Sequence

import numpy as np

from harness.workload import Figures, Workload, WrongAnswer
from support.reference import (
    MOMENTS,
    PERCENTILES,
    estimator_of,
    exact_moments,
    exact_quantiles,
    reference_maps,
)
from support.synthetic import Array
from support.viewer import Viewer

_VALUES_AT_ONCE = 20_000_000


def field_name(field: int) -> str:
    """Of the fields of a benchmark's study, in their order."""
    return f"field{field:03}" if field else "depth"


def check_manifest(manifest: Sequence[int], acknowledged: Collection[int]) -> None:
    listed, expected = Counter(manifest), Counter(acknowledged)
    if listed != expected or any(count > 1 for count in listed.values()):
        raise WrongAnswer(
            f"the manifest lacks the acknowledged runs {sorted(expected - listed)[:10]}, and has "
            f"{sorted(listed - Counter(set(acknowledged)))[:10]} twice or unacknowledged"
        )


def check_series(
    workload: Workload,
    manifest: Sequence[int],
    cells: Array,
    steps: Array,
    served: Array,
    estimator: Figures = {},
    field: int = 0,
) -> Array:
    """`served` is [estimate/lower/upper, percentile, series]. Returns the rank errors.
    `estimator` is from estimator_of(), which a stated error needs."""
    values = workload.ensemble.values(manifest, cells, steps, field)
    study: Figures = {"estimator": workload.estimator, "precision": workload.precision, **estimator}
    exact = exact_quantiles(values)
    if workload.absolute_error:
        expected = np.array([exact])
        problems = {"pass the stated error": ~(abs(served[0] - exact) <= workload.absolute_error)}
    else:
        expected = np.array(
            reference_maps(values, cells, steps, planned_runs=workload.runs, **study)
        )
        bits = f"u{served.itemsize}"
        differs = (served.view(bits) != expected.view(bits)).any(axis=0)
        problems = {"differ from the scalar estimator": differs}
    problems["miss the exact quantile"] = ~((served[1] <= exact) & (exact <= served[2]))
    for problem, wrong in problems.items():
        if wrong.any():
            row, column = np.argwhere(wrong)[0]
            raise WrongAnswer(
                f"{wrong.sum()} of {wrong.size} readings {problem}: p{PERCENTILES[row]} of cell "
                f"{cells[column]}, step {steps[column]} is {served[:, row, column]}; the reference "
                f"is {expected[:, row, column]}, and the exact quantile {exact[row, column]}"
            )
    return rank_errors(values, served[0])


def rank_errors(values: Array, estimates: Array) -> Array:
    """`values` is [run, series]; `estimates` and the result are [percentile, series]."""
    rounded = values.astype(estimates.dtype)
    # As in Quorra, only zero becomes zero.
    tiniest = np.sign(values) * np.finfo(estimates.dtype).smallest_subnormal
    rounded = np.where(rounded == 0, tiniest.astype(estimates.dtype), rounded)
    below = np.array([(rounded < estimate).mean(axis=0) for estimate in estimates])
    through = np.array([(rounded <= estimate).mean(axis=0) for estimate in estimates])
    wanted = np.array(PERCENTILES)[:, None] / 100
    return np.maximum(np.maximum(below - wanted, wanted - through), 0)


def check_moments(api: Viewer, workload: Workload) -> None:
    stride, step = workload.cells // 500 | 1, workload.steps // 2
    header, maps = api.maps(
        statistics=",".join(MOMENTS),
        planes="lower,upper",
        steps=step,
        cells=f"0:{workload.cells}:{stride}",
    )
    cells = np.arange(0, workload.cells, stride)
    exact = exact_moments(workload.ensemble.values(header["manifest"], cells, step))
    if wrong := np.count_nonzero(
        ~np.isnan(exact) & ~((maps[:, 0, 0] <= exact) & (exact <= maps[:, 1, 0]))
    ):
        raise WrongAnswer(f"{wrong} of {exact.size} moments are outside their bounds")


def check_answers(
    api: Viewer, workload: Workload, acknowledged: Collection[int], field: int = 0
) -> Figures:
    """Checks the manifest, and evenly spaced cells, which cover every shard, at several steps."""
    steps = np.unique(np.linspace(0, workload.steps - 1, 5).astype(int))
    stride = max(workload.cells * len(steps) // workload.checked_pairs - 1, 0) | 1
    first = (workload.cells - 1) % stride
    header, maps = api.maps(
        field_name(field),
        planes="estimate,lower,upper",
        steps=",".join(map(str, steps)),
        cells=f"{first}:{workload.cells}:{stride}",
    )
    manifest = header["manifest"]
    check_manifest(manifest, acknowledged)
    if workload.moments or workload.inputs:
        check_moments(api, workload)

    grids = np.meshgrid(np.arange(first, workload.cells, stride), steps)
    all_cells, all_steps = (grid.ravel() for grid in grids)
    served = maps.swapaxes(0, 1).reshape(3, len(PERCENTILES), -1)
    parts = np.array_split(
        np.arange(all_cells.size), 1 + all_cells.size * len(manifest) // _VALUES_AT_ONCE
    )
    estimator = estimator_of(api.json("/v1/study"))
    errors = np.hstack(
        [
            check_series(
                workload, manifest, all_cells[p], all_steps[p], served[..., p], estimator, field
            )
            for p in parts
        ]
    )
    if stated := estimator["stated_error"]:
        if np.any(100 * errors.max(axis=1) > np.array(stated["points"]) + 1e-9):
            raise WrongAnswer(f"the worst errors, {100 * errors.max(axis=1)}, pass the stated ones")
    return {
        "checked_pairs": all_cells.size,
        "rank_error_worst": float(errors.max()),
        "rank_error_mean": float(errors.mean()),
    }
