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


def splits_of(weighting: Any, field: str) -> Splits:
    several = field in weighting["fields"] and len(weighting["sets"]) > 1
    return {"weights": weighting["sets"]} if several else {}


def read_over(splits: Splits, query: str, read: Callable[..., Any], *indices: Indices) -> Any:
    """Joins what `read` gives for each request's further parameters and the remaining indices."""
    chosen = ([labels[i] for i in some] for labels, some in zip(splits.values(), indices))
    parts = [
        read(
            query + "".join(f"&{urlencode([one])}" for one in zip(splits, labels)),
            *indices[len(splits) :],
        )
        for labels in itertools.product(*chosen)
    ]
    return (np.stack(parts) if len(parts) > 1 else parts[0]).reshape([one.size for one in indices])


def describe_weights(api: Api, epoch: int, runs: int, weighting: Any, fields: Any) -> xr.Dataset:
    """The variables, axes and attributes that belong to no field."""
    found = xr.Dataset()
    if not weighting["statement"]:
        return found
    found.attrs = {f"weights_{name}": weighting[name] for name in ("digest", "statement")}
    if any(one["sampling_error"] and one["name"] in weighting["fields"] for one in fields):
        found.attrs["confidence_warning"] = weighting["confidence_warning"]
    sets = weighting["sets"]
    target = f"/v1/weights?epoch={epoch}&manifest=false&weights_digest={weighting['digest']}"
    answers = [api.json(f"{target}&weights={name}") for name in sets] or [api.json(target)]
    require(all(len(answer["run_weight"]) == runs for answer in answers), target)
    for name, dimensions, meaning in [
        ("run_weight", ["weights", "run"], "weight of each run"),
        ("counted_rate", ["weights"], "total weight of the runs in the maps"),
        (
            "missing_rate",
            ["weights"],
            "total weight of the runs that failed, are withdrawn or are to come",
        ),
    ][: 3 if sets else 1]:
        values = np.array([answer.get(name) for answer in answers], float)
        found[name] = (dimensions, values, {"long_name": meaning})
    if len(sets) > 1:
        found["weights"] = ("weights", np.array(sets, object), {"long_name": "set of weights"})
    else:
        found = found.squeeze("weights")
    if periods := weighting["return_periods"]:
        labels = {"long_name": "return period", "units": "year"}
        found["return_period"] = ("return_period", periods, labels)
    if withdrawn := weighting["withdrawn"]:
        labels = {"long_name": "id of a run that is withdrawn from the kept fields"}
        found["withdrawn_run"] = ("withdrawn_run", withdrawn, labels)
    return found
