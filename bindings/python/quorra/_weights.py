"""What a running study's weights add to its dataset (docs/guide/hazard-maps.md)."""

from __future__ import annotations

import itertools
from typing import Any, Callable
from urllib.parse import urlencode

import numpy as np
import xarray as xr

from quorra._answers import require
from quorra._api import Api
from quorra._lazy import Indices

# The leading dimensions of a field's maps, with their labels. Each is also a request's parameter.
Splits = dict[str, list[str]]


def splits_of(study: Any, weighting: Any, field: str | None = None) -> Splits:
    """Without a field, they are those of the weights themselves."""
    weighted = field is None or field in weighting["fields"]
    axes = {"scenario": study["scenarios"], "weights": weighting["sets"] if weighted else []}
    return {name: labels for name, labels in axes.items() if len(labels) > 1}


def queries_of(splits: Splits) -> list[str]:
    """What a request adds, for each place along them."""
    return [
        "".join(f"&{urlencode([one])}" for one in zip(splits, labels))
        for labels in itertools.product(*splits.values())
    ]


def read_over(splits: Splits, query: str, read: Callable[..., Any], *indices: Indices) -> Any:
    """Joins what `read` gives for each request's further parameters and the remaining indices."""
    chosen = {name: [splits[name][i] for i in some] for name, some in zip(splits, indices)}
    parts = [read(query + more, *indices[len(splits) :]) for more in queries_of(chosen)]
    return (np.stack(parts) if len(parts) > 1 else parts[0]).reshape([one.size for one in indices])


def describe_weights(api: Api, epoch: int, runs: int, weighting: Any, study: Any) -> xr.Dataset:
    """The variables, axes and attributes that belong to no field."""
    found = xr.Dataset()
    if not weighting["statement"]:
        return found
    found.attrs = {f"weights_{name}": weighting[name] for name in ("digest", "statement")}
    if any(one["sampling_error"] and one["name"] in weighting["fields"] for one in study["fields"]):
        found.attrs["confidence_warning"] = weighting["confidence_warning"]
    sets = weighting["sets"]
    target = f"/v1/weights?epoch={epoch}&manifest=false&weights_digest={weighting['digest']}"
    splits = splits_of(study, weighting)
    answers = [api.json(target + query) for query in queries_of(splits)]
    require(all(len(answer["run_weight"]) == runs for answer in answers), target)
    for name, meaning in [
        ("run_weight", "weight of each run"),
        ("counted_rate", "total weight of the runs in the maps"),
        (
            "missing_rate",
            "total weight of the runs that failed, are withdrawn or are to come",
        ),
    ][: 3 if sets else 1]:
        values = np.array([answer.get(name) for answer in answers], float)
        values = values.reshape([*map(len, splits.values()), *values.shape[1:]])
        found[name] = ([*splits, "run"][: values.ndim], values, {"long_name": meaning})
    if len(sets) > 1:
        found["weights"] = ("weights", np.array(sets, object), {"long_name": "set of weights"})
    if periods := weighting["return_periods"]:
        labels = {"long_name": "return period", "units": "year"}
        found["return_period"] = ("return_period", periods, labels)
    if withdrawn := weighting["withdrawn"]:
        labels = {"long_name": "id of a run that is withdrawn from the kept fields"}
        found["withdrawn_run"] = ("withdrawn_run", withdrawn, labels)
    return found
