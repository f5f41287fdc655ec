"""What a study must serve, bit for bit: the scalar estimator, fed one series at a time."""

import ctypes
import functools
import os
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction
from math import ceil
from pathlib import Path
from typing import Any, Mapping, Optional, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

PERCENTILES = (1, 5, 50, 95, 99)
ESTIMATORS = ("bracketed", "compact", "stated")
PRECISIONS = ("float32", "float64")
STATISTICS = ("percentile", "minimum", "maximum", "exceedance")

Array = NDArray[Any]


class _Request(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_uint32) for name in ("kind", "precision", "planned_runs", "runs")),
        ("seed", ctypes.c_uint64),
        ("rounded", ctypes.c_uint32),
        ("schedule", ctypes.c_uint16 * 2),
        *((name, ctypes.c_uint64) for name in ("series", "percentiles", "statistics")),
        *((name, ctypes.c_uint64) for name in ("run_counts", "thresholds", "slotted_runs")),
        ("arrays", ctypes.c_void_p * 10),
    ]


@functools.cache
def _library() -> ctypes.CDLL:
    build = os.environ.get("QUORRA_BUILD", Path(__file__).resolve().parents[2] / "build")
    return ctypes.CDLL(str(Path(build) / "lib" / "libquorra_reference.so"))


def reference_readings(
    values: ArrayLike,
    cells: ArrayLike,
    steps: ArrayLike,
    statistics: Sequence[tuple[str, float]],
    *,
    percentiles: Sequence[float] = PERCENTILES,
    estimator: str = "bracketed",
    precision: str = "float32",
    planned_runs: Optional[int] = None,
    seed: int = 0,
    rounded: Optional[bool] = None,
    stated_error: Optional[Mapping[str, Any]] = None,
    thresholds: Sequence[float] = (),
    slotted_runs: int = 0,
) -> Array:
    """Returns [plane, statistic, series]: estimate, lower, upper and rank error bound.

    `values` is [run, series] in manifest order, as the solver sent them. `cells` and `steps` name
    each series, and broadcast. A statistic is a name from STATISTICS and its argument. The other
    arguments are the study's; `planned_runs` defaults to the number of runs given. `rounded` says
    whether any value of the whole field was not a float; by default, whether any of these is not.
    `stated_error` is as /v1/study gives it, and goes with the estimator "stated". `slotted_runs`
    are those that a study had counted when format 7 or 8 stored it.
    """
    stated = stated_error or {"points": [0] * len(percentiles), "run_counts": []}
    table = np.asarray(values)
    if rounded is None:
        rounded = precision == "float32" and bool(np.any(table != table.astype(np.float32)))
    runs, series = table.shape
    all_cells = np.broadcast_to(np.asarray(cells, np.uint64), series)
    all_steps = np.broadcast_to(np.asarray(steps, np.uint32), series)
    readings = np.empty((series, len(statistics), 4), precision)

    def read(part: slice) -> None:
        arrays: list[Array] = [
            np.array(percentiles, np.float64),
            np.array(stated["points"], np.float64),
            np.array(stated["run_counts"], np.uint32),
            np.array(thresholds, np.float64),
            np.array([STATISTICS.index(name) for name, _ in statistics], np.uint8),
            np.array([argument for _, argument in statistics], np.float64),
            np.ascontiguousarray(all_cells[part]),
            np.ascontiguousarray(all_steps[part]),
            np.ascontiguousarray(table[:, part].T, np.float64),
            readings[part],
        ]
        request = _Request(
            ESTIMATORS.index(estimator),
            PRECISIONS.index(precision),
            runs if planned_runs is None else planned_runs,
            runs,
            seed,
            rounded,
            tuple(stated.get("schedule", (0, 0))),
            len(readings[part]),
            len(percentiles),
            len(statistics),
            len(stated["run_counts"]),
            len(thresholds),
            slotted_runs,
            tuple(array.ctypes.data for array in arrays),
        )
        _library().quorra_reference(ctypes.byref(request))

    size = max(16, 1_000_000 // max(runs, 1))
    with ThreadPoolExecutor(min(8, os.cpu_count() or 1)) as pool:
        list(pool.map(read, (slice(first, first + size) for first in range(0, series, size))))
    return np.ascontiguousarray(readings.T)


def estimator_of(described: Mapping[str, Any]) -> dict[str, Any]:
    """The arguments of reference_readings that follow from the answer to /v1/study."""
    return {key: described[key] for key in ("estimator", "stated_error", "thresholds")}


def reference_maps(
    values: ArrayLike,
    cells: ArrayLike,
    steps: ArrayLike,
    *,
    percentiles: Sequence[float] = PERCENTILES,
    **study: Any,
) -> tuple[Array, Array, Array]:
    """The estimate, lower and upper maps, each [percentile, series]. See reference_readings."""
    statistics = [("percentile", percentile) for percentile in percentiles]
    planes = reference_readings(values, cells, steps, statistics, percentiles=percentiles, **study)
    return planes[0], planes[1], planes[2]


def exact_quantiles(values: ArrayLike, percentiles: Sequence[float] = PERCENTILES) -> Array:
    """The ceil(p n)-th smallest along the first axis, as [percentile, ...]."""
    ordered = np.sort(values, axis=0)
    ranks = [ceil(Fraction(str(percentile)) * len(ordered) / 100) for percentile in percentiles]
    return ordered[[max(rank, 1) - 1 for rank in ranks]]


MOMENTS = ("mean", "sd", "skewness", "kurtosis")


def exact_moments(values: Array) -> Array:
    """Those four, of [run, ...]. The last two are NaN for a constant series."""
    mean, sd = values.mean(axis=0), values.std(axis=0)
    with np.errstate(invalid="ignore"):
        z = (values - mean) / sd
    squares = z * z
    return np.array([mean, sd, np.mean(squares * z, axis=0), np.mean(squares * squares, axis=0)])
