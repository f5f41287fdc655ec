"""A study with every kind of field, what its runs send, and the exact values of each kept field.

As a program, it is that study's solver: it plays the runs that are named, on any number of ranks.
"""

import sys
from typing import Any

import numpy as np

import quorra
from support.reference import Array

NX, NY = 30, 20
SIZES = {"mesh": NX * NY, "nodes": (NX + 1) * (NY + 1), "wall": 21}
TIMES = np.array([0, 0.1, 3, 10, 30.7])
WET = 0.5
FILL = -9999.9
# The place and the steps of each field that is sent.
SENT = {"depth": ("mesh", 5), "head": ("nodes", 1), "p": ("wall", 3), "speed": ("mesh", 5)}
STUDY: dict[str, Any] = {
    "cells": SIZES["mesh"],
    "steps": len(TIMES),
    "gauges": [7, 590],
    "mesh": {"shape": [NX, NY]},
    "time": {"times": TIMES.tolist()},
    "places": {
        "nodes": {"nodes": SIZES["nodes"]},
        "wall": {"cells": SIZES["wall"], "mesh": {"shape": [SIZES["wall"]], "origin": [100]}},
    },
    "fields": {
        "depth": {"units": "m", "keep": False, "missing": 0, "fill_value": FILL},
        "speed": {},
        "head": {"place": "nodes", "steps": 1, "precision": "float64"},
        "p": {"place": "wall", "steps": 3, "time": {"step": 2}, "gauges": [20]},
        "peak": {"derive": "peak", "from": "depth"},
        "suction": {"derive": "lowest", "from": "p"},
        "peak_time": {"derive": "time_of_peak", "from": "speed"},
        "crest": {"derive": "time_of_peak", "from": "depth", "above": WET},
        "arrival": {
            "derive": "arrival_time",
            "from": "depth",
            "above": WET,
            "precision": "float32",
        },
        "duration": {"derive": "time_above", "from": "depth", "above": WET},
    },
    "runs": {"count": 6},
    "server": {"ranks": 4},
}


def sent(run: int, field: str) -> Array:
    """As [step, cell]. The depth is NaN where it is dry, which it is more often further along."""
    place, steps = SENT[field]
    random = np.random.default_rng([run, list(SENT).index(field)])
    values = random.standard_normal((steps, SIZES[place]))
    if field == "depth":
        values += np.linspace(2, -4, SIZES[place])
        values[values < 0] = np.nan
    return values


def kept(run: int) -> dict[str, Array]:
    """Each field that the study keeps, worked out without Quorra."""
    depth, speed, p = np.nan_to_num(sent(run, "depth")), sent(run, "speed"), sent(run, "p")
    wet = depth > WET
    return {
        "speed": speed,
        "head": sent(run, "head")[0],
        "p": p,
        "peak": depth.max(0),
        "suction": p.min(0),
        "peak_time": TIMES[speed.argmax(0)],
        "crest": np.where(wet.any(0), TIMES[depth.argmax(0)], np.inf),
        "arrival": np.where(wet.any(0), TIMES[wet.argmax(0)], np.inf),
        "duration": np.trapz(wet.astype(float), TIMES, axis=0),
    }


def play(run_id: int, comm: Any = None, **options: Any) -> None:
    """Each rank has scattered cells of each place, and a ghost that holds nonsense."""
    rank, ranks = (comm.rank, comm.size) if comm else (0, 1)
    ids = {
        place: np.append(np.random.default_rng(run_id).permutation(size)[rank::ranks], -1)
        for place, size in SIZES.items()
    }
    with quorra.attach(ids["mesh"], comm, run=run_id, **options) as run:
        assert run.fields == list(SENT)
        run.attach_place("wall", ids["wall"], centres=100.5 + ids["wall"])
        corners = np.stack([ids["nodes"] % (NX + 1), ids["nodes"] // (NX + 1)], axis=-1)
        run.attach_place("nodes", ids["nodes"], centres=corners)
        for field, (place, _) in SENT.items():
            all_steps = sent(run_id, field)
            for step in range(run.steps_of(field)):
                values: Any = all_steps[step, ids[place]]
                values[-1] = np.inf
                if field == "depth" and step == 1:
                    values = np.ma.array(np.nan_to_num(values, nan=1e9), mask=np.isnan(values))
                elif field == "depth" and step == 2:
                    values = np.nan_to_num(values, nan=FILL)
                run.send(field, step, values)


if __name__ == "__main__":
    from mpi4py import MPI

    for number in sys.argv[1:]:
        play(int(number), MPI.COMM_WORLD)
