"""Storms of different lengths, with every kind of computed field, and what NumPy makes of them.

As a program, under mpirun: storm.py RUN...
"""

import sys
from typing import Any

import numpy as np

import quorra

NX, NY, STEPS = 40, 30, 30
CELLS, TIMES = NX * NY, 0.5 * np.arange(STEPS)
X = 100 + 2 * (np.arange(CELLS) % NX + 0.5)
BED = np.linspace(3, 5, CELLS)
FIELDS: dict[str, dict[str, Any]] = {
    "depth": {"after_end": 0},
    "speed": {"after_end": "last", "keep": False},
    "bed": {"steps": 1, "keep": False},
    "hazard": {"expression": "depth * (speed + 0.5) + where(depth > 0.25, 1, 0.5) * (depth > 0)"},
    "level": {"expression": "bed + depth", "keep": False},
    "froude": {"expression": "speed * depth / depth^1.5", "missing": -1},
    "area": {"total": "cell_area * (depth > 0.1 and cell_x > 120)"},
    "volume": {"total": "cell_area * (level - bed)"},
    "hectares": {"expression": "area / 1e4"},
    "peak": {"derive": "peak", "from": "depth"},
    "peak_hazard": {"derive": "peak", "from": "hazard"},
    "peak_area": {"derive": "peak", "from": "area"},
    "ebb": {"derive": "lowest", "from": "level"},
    "arrival": {"derive": "arrival_time", "from": "depth", "above": 1.5},
    "crest": {"derive": "time_of_peak", "from": "depth"},
    "duration": {"derive": "time_above", "from": "depth", "above": 0.3},
    "rush": {"derive": "at_peak", "from": "speed", "peak_of": "depth"},
    "extent": {"total": "cell_area * (peak > 1 and arrival < 1e9)"},
}
EXACT = {"keep_values": True, "precision": "float64"}
STUDY: dict[str, Any] = {
    "cells": CELLS,
    "steps": STEPS,
    "time": {"step": 0.5, "units": "h"},
    "mesh": {"shape": [NX, NY], "origin": [100, 0], "spacing": [2, 3]},
    "fields": {name: keys if "keep" in keys else keys | EXACT for name, keys in FIELDS.items()},
    "runs": {"count": 20},
}


def sent(run: int) -> tuple[Any, Any, Any]:
    """Its times, depths and speeds. Odd runs go by time, and runs 0 and 1 to the study's end."""
    random = np.random.default_rng(run)
    times = TIMES[: [STEPS, 22, 1, 9][run // 2 % 4]]
    if run % 2:
        end = TIMES[-1] if run == 1 else times[-1] + 0.2
        times = np.r_[0, np.sort(random.uniform(0, end, 40)), end]
    depth, speed = np.maximum(random.standard_normal((2, len(times), CELLS)), 0)
    return times, depth, speed.astype("f4")


def at_steps(name: str, times: Any, values: Any) -> Any:
    """Linearly, but for a step beside a missing value, which takes the nearer send."""
    place = np.interp(TIMES, times, np.arange(len(times)))
    before, nearer, after = (values[at.astype(int)] for at in (place, place + 0.5, np.ceil(place)))
    missing = FIELDS[name].get("missing", np.nan)
    is_beside = (before == missing) | (after == missing)
    return np.where(is_beside, nearer, np.interp(TIMES, times, values))


def expected(run: int) -> dict[str, Any]:
    times, depth, speed = sent(run)
    later = TIMES[TIMES > times[-1]]
    if run % 2 and later.size:
        later = np.r_[times[-1], later]
    times = np.r_[times, later]
    depth = np.pad(depth, [(0, len(later)), (0, 0)])
    speed = np.pad(speed, [(0, len(later)), (0, 0)], "edge").astype(float)
    with np.errstate(invalid="ignore"):
        froude = np.nan_to_num(speed * depth / depth**1.5, nan=-1)
    series = {
        "depth": depth,
        "hazard": depth * (speed + 0.5) + np.where(depth > 0.25, 1, 0.5) * (depth > 0),
        "froude": froude,
        "area": 6.0 * ((depth > 0.1) & (X > 120)).sum(1, keepdims=True),
        "volume": 6 * depth.sum(1, keepdims=True),
    }
    series["hectares"] = series["area"] / 1e4
    return {
        name: np.transpose([at_steps(name, times, cell) for cell in values.T])
        for name, values in series.items()
    } | {
        "peak": depth.max(0),
        "peak_hazard": series["hazard"].max(0),
        "peak_area": series["area"].max(0),
        "ebb": BED + depth.min(0),
        "arrival": np.where(depth.max(0) > 1.5, times[(depth > 1.5).argmax(0)], np.inf),
        "crest": times[depth.argmax(0)],
        "duration": np.trapz(1.0 * (depth > 0.3), times, axis=0),
        "rush": speed[depth.argmax(0), np.arange(CELLS)],
        "extent": [6 * (depth.max(0) > 1.5).sum()],
    }


def send(run: quorra.Run, ids: Any, part: slice = slice(None)) -> None:
    """Ghost cells get NaN. Only the first part says where the run ends."""
    if not part.start:
        times = sent(run.id)[0]
        run.ends_at("depth", times[-1] if run.id % 2 else len(times) - 1)
    for step, (time, *fields) in list(enumerate(zip(*sent(run.id))))[part]:
        for name, values in zip(("depth", "speed"), fields):
            own = np.where(ids < 0, values.dtype.type("nan"), values[ids])
            run.send_at(name, time, own) if run.id % 2 else run.send(name, step, own)
        if step == 0:
            run.send("bed", 0, BED[ids])


def own_ids(comm: Any) -> Any:
    """The first of several ranks has no cells, and the others have ghosts."""
    if comm is None:
        return np.arange(CELLS)
    ids = np.random.default_rng(0).permutation(np.r_[np.arange(CELLS), [-1] * 50])
    return ids[comm.rank - 1 :: comm.size - 1] if comm.rank else ids[:0]


def play(run_id: int, comm: Any = None, **options: Any) -> None:
    with quorra.attach(ids := own_ids(comm), comm, run=run_id, **options) as run:
        send(run, ids)


def assert_agrees(directory: Any, runs: list[int]) -> None:
    maps = quorra.open(directory)
    assert sorted(maps["run"].values) == runs
    results = [expected(run) for run in maps["run"].values]
    for name in results[0]:
        exact = [result[name] for result in results]
        np.testing.assert_allclose(maps[f"{name}_values"], exact, 1e-11, 1e-11, err_msg=name)


if __name__ == "__main__":
    from mpi4py import MPI

    for word in sys.argv[1:]:
        play(int(word), MPI.COMM_WORLD)
