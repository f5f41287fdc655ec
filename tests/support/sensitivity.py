"""A study in which the inflow drives the first cells, and the roughness the last. Cell 0 is dry."""

from typing import Any, Iterable

import numpy as np
from numpy.typing import ArrayLike

import quorra
from support.cluster import Cluster
from support.reference import Array
from support.viewer import Viewer

CELLS = 160
STUDY: dict[str, Any] = {
    "cells": CELLS,
    "steps": 2,
    "mesh": {"shape": [16, 10]},
    "fields": {"depth": {"units": "m", "sensitivity": True}},
    "parameters": {
        "inflow": {"distribution": "triangular", "min": 0, "mode": 0, "max": 18**0.5},
        "roughness": {"distribution": "uniform", "min": 0, "max": 12**0.5},
    },
    "runs": {"count": 200},
}
_ALONG = np.linspace(0, 1, CELLS)
TRUE_SHARES = np.array([1 - _ALONG, _ALONG])  # since both inputs have a variance of 1


def depths(inflow: ArrayLike, roughness: ArrayLike) -> Array:
    """[run, cell]"""
    return np.column_stack([inflow, roughness]) @ (np.sqrt(TRUE_SHARES) * (_ALONG > 0))


def send(attempt: "quorra.Run", inflow: float, roughness: float) -> None:
    for step in range(attempt.steps):
        attempt.send("depth", step, depths([inflow], [roughness])[0])


def play(cluster: Cluster, runs: Iterable[int]) -> None:
    """One run at a time, since estimates and their margins depend on the order."""
    listed = Viewer(cluster).json("/v1/runs")["runs"]
    for run in runs:
        parameters = listed[run]["parameters"]
        with quorra.attach(np.arange(CELLS), dir=cluster.dir, run=run) as attempt:
            send(attempt, parameters["inflow"], parameters["roughness"])
