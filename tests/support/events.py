"""Events that each reach a part of the domain, with every kind of computed field.

As a program, under mpirun: events.py RUN...
"""

import sys
from typing import Any

import numpy as np

import quorra

NX, NY, STEPS, DRY = 90, 50, 6, -9999.0
CELLS, TIMES = NX * NY, 0.5 * np.arange(STEPS)
CENTRES = np.stack([101 + 2.0 * (np.arange(CELLS) % NX), 1.5 + 3 * (np.arange(CELLS) // NX)], -1)
OUTSIDE = {"depth": 0.0, "level": np.nan, "warmth": 0.1}
EXACT = {"keep_values": True, "precision": "float64"}
FIELDS: dict[str, dict[str, Any]] = {
    "depth": EXACT | {"after_end": 0},
    "level": {"missing": DRY, "after_end": "last"},
    "warmth": {"after_end": "last", "moments": True},
    "freeboard": EXACT | {"expression": "12 - level"},
    "slope": EXACT | {"expression": "level - cell_x"},
    "hazard": {"expression": "depth * warmth + 2"},
    "area": EXACT | {"total": "cell_area * (depth > 0.1 and cell_x > 120)"},
    "heat": EXACT | {"total": "warmth"},
    "peak": EXACT | {"derive": "peak", "from": "level"},
    "arrival": EXACT | {"derive": "arrival_time", "from": "depth", "above": 1.5},
    "mild": EXACT | {"derive": "time_above", "from": "warmth", "above": 0.05},
    "rush": {"derive": "at_peak", "from": "warmth", "peak_of": "depth"},
}


def study(with_outside: bool = True) -> dict[str, Any]:
    outside = {
        name: FIELDS[name] | {"outside": np.nan_to_num(OUTSIDE[name], nan=DRY)} for name in OUTSIDE
    }
    return {
        "cells": CELLS,
        "steps": STEPS,
        "time": {"step": 0.5, "units": "h"},
        "mesh": {"shape": [NX, NY], "origin": [100, 0], "spacing": [2, 3]},
        "fields": FIELDS | (outside if with_outside else {}),
        "runs": {"count": 20},
    }


def footprint(run: int) -> Any:
    """Windows, scattered cells, the very ends, nothing and everything."""
    grid = np.arange(CELLS).reshape(NY, NX)
    scattered = np.random.default_rng(run).permutation(CELLS)[:700]
    shapes = grid[3:9, 5:60], scattered, grid[20:45], grid[:0], grid[-9:, -7:], grid, [0, CELLS - 1]
    return np.ravel(shapes[run % len(shapes)])


def sent(run: int) -> tuple[Any, dict[str, Any]]:
    """Its times, and each field over the whole domain. Odd runs go by time. Some end early."""
    random = np.random.default_rng(run)
    times = TIMES[: [STEPS, 4][run // 2 % 2]]
    if run % 2:
        times = np.r_[0, np.sort(random.uniform(0, times[-1], 7)), times[-1]]
    depth, warmth = np.maximum(random.standard_normal((2, len(times), CELLS)), 0)
    inside = {"depth": depth, "level": np.where(depth > 0, depth + 5, np.nan), "warmth": warmth}
    is_reached = np.isin(np.arange(CELLS), footprint(run))
    return times, {name: np.where(is_reached, inside[name], OUTSIDE[name]) for name in inside}


def send(run: quorra.Run, ids: Any, part: slice = slice(None)) -> None:
    """Ghost cells get infinity. Only the first part says where the run ends."""
    times, fields = sent(run.id)
    if not part.start:
        run.ends_at("depth", times[-1] if run.id % 2 else len(times) - 1)
    for step in range(len(times))[part]:
        for name, values in fields.items():
            own = np.where(ids < 0, np.inf, values[step, ids])
            run.send_at(name, times[step], own) if run.id % 2 else run.send(name, step, own)


def play(run_id: int, comm: Any = None, whole: bool = False, **options: Any) -> None:
    ids = np.arange(CELLS) if whole else footprint(run_id)
    total = len(ids)
    if comm:
        ids = np.r_[np.array_split(ids, comm.size)[::-1][comm.rank], -1]
    with quorra.attach(ids, comm, run=run_id, centres=CENTRES[ids], **options) as run:
        if total < 9:  # so that some rank may have none
            run.declare_footprint(total)
        send(run, ids)


if __name__ == "__main__":
    from mpi4py import MPI

    for word in sys.argv[1:]:
        play(int(word), MPI.COMM_WORLD)
