"""Later questions about a study's kept fields."""

from __future__ import annotations

import os
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Any, Mapping, Sequence

import numpy as np

from quorra.errors import BadInput

if TYPE_CHECKING:
    import xarray

FileName = str | os.PathLike[str]


def ask(
    study: FileName,
    *,
    where: str = "",
    expressions: Mapping[str, str] = {},
    totals: Mapping[str, str] = {},
    data: Mapping[str, Any] = {},
    gauges: Mapping[str, Any] = {},
    at: FileName = "",
    layer: str = "",
    id: str = "",
    add_up: str | Sequence[str] = (),
    fields: str | Sequence[str] = (),
    percentiles: float | Sequence[float] = (),
    thresholds: float | Sequence[float] = (),
    step: int | None = None,
    window: Sequence[float] = (),
    sampling_error: bool = False,
    each_run: bool = False,
    which_run: bool = False,
    nearest: str = "",
    saltelli: bool = False,
    annual_maxima: str = "",
    low_is_worse: Mapping[str, bool] = {},
) -> xarray.Dataset:
    """Works out new maps, totals or figures for features, from the runs' kept values.

    `study` is the directory of a study, running or stopped. The other arguments are the options of
    `quorra export` (docs/guide/questions.md). A value of `data` may also be an array by cell id,
    and `gauges` is like {"bridge": (452310, 206442)}. `low_is_worse` is like {"freeboard": True}.

    The result has the variables that quorra.open gives a field, and `run` has the runs that meet
    `where`. With `at` or `gauges`, `feature` takes the place of `cell`.
    It does not change with the study. Raises BadInput if the question cannot be answered.
    """
    from quorra._stopped import exported  # solvers import this package too

    asked = where, expressions, totals, gauges, at, which_run, nearest, saltelli, annual_maxima
    if not any(asked):
        raise BadInput(
            "ask() needs where, expressions, totals, gauges, at, which_run, nearest, saltelli or "
            "annual_maxima.\n  Or use quorra.open."
        )
    with tempfile.TemporaryDirectory(prefix="quorra-question-") as folder:
        files = {name: _saved(one, Path(folder, f"{name}.npy")) for name, one in data.items()}
        options: dict[str, Any] = {
            "where": where,
            "expression": [f"{name}={text}" for name, text in expressions.items()],
            "total": [f"{name}={text}" for name, text in totals.items()],
            "data": [f"{name}={file}" for name, file in files.items()],
            "gauge": [f"{name}={_listed(point)}" for name, point in gauges.items()],
            "at": os.fspath(at),
            "layer": layer,
            "id": id,
            "nearest": nearest,
            "annual-maxima": annual_maxima,
            "add-up": add_up,
            "low-is-worse": [name for name, is_low in low_is_worse.items() if is_low],
            "high-is-worse": [name for name, is_low in low_is_worse.items() if not is_low],
            "field": fields,
            "percentile": percentiles,
            "exceed": thresholds,
            "window": _listed(window),
            "step": () if step is None else step,
        }
        words = [f"--{key}={one}" for key, all in options.items() for one in np.ravel(all).tolist()]
        words += ["--sampling-error"] * sampling_error + ["--each-run"] * each_run
        words += ["--which-run"] * which_run + ["--saltelli"] * saltelli
        words = [word for word in words if word.partition("=")[1:] != ("=", "")]
        answer = exported(Path(study).absolute(), *words, refusal=BadInput)
    if nearest:
        answer.attrs["nearest_run"] = int(answer.nearest_run)
    if "feature" in answer:
        answer = answer.swap_dims(feature_cell="feature").drop_vars("feature_cell")
    return answer.squeeze("total_cell", drop=True) if "total_cell" in answer.dims else answer


def _saved(data: Any, file: Path) -> str:
    if isinstance(data, (str, os.PathLike)):
        return str(os.fspath(data))
    np.save(file, np.ma.filled(np.ma.asarray(data, float), np.nan))
    return str(file)


def _listed(numbers: Any) -> str:
    return ",".join(map(str, np.ravel(numbers).tolist()))
