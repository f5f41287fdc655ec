"""Plays every pair of calls on two MPI ranks and on one, and fails unless all three agree.

Each run makes its pair, sends whatever it still lacks, and finishes. Many pairs are refused.
"""

import itertools
import os
import sys
from typing import Any, Callable

import numpy as np
from mpi4py import MPI

import quorra

CELLS, STEPS = 8, 3
CALLS = "resume", "save", "send", "send_at", "ends_at", "footprint", "place", "order", "ask"


def play(comm: Any, number: int, pair: tuple[str, ...], cells: int) -> str:
    ids, sent = np.arange(comm.rank, cells, comm.size), itertools.count()
    centres = np.stack([ids + 0.5, np.full(ids.size, 0.5)], axis=-1)
    try:
        with quorra.attach(ids, comm, run=number, centres=centres) as run:
            calls: dict[str, Callable[[], object]] = {
                "resume": run.resume,
                "save": lambda: run.save(1),
                "send": lambda: run.send("depth", next(sent), ids + 1.0),
                "send_at": lambda: run.send_at("depth", next(sent), ids + 1.0),
                "ends_at": lambda: run.ends_at("depth", STEPS - 1),
                "footprint": lambda: run.declare_footprint(cells),
                "place": lambda: run.attach_place("wall", np.arange(comm.rank, 2, comm.size)),
                "order": lambda: run._declare_order("layers", "downwards"),
                "ask": lambda: comm.rank == comm.size - 1 and (run.times, run.parameters),
            }
            if cells < CELLS:
                calls["footprint"]()  # as a part of an MPI job must
            for name in pair:
                calls[name]()
            for _ in range(STEPS - sum(name.startswith("send") for name in pair)):
                calls["send" if "send" in pair else "send_at"]()
            if "place" not in pair:
                calls["place"]()
            run.send("load", 0, np.ones(2 // comm.size))
    except quorra.QuorraError as error:
        return type(error).__name__
    return "counted"


def main(folder: str, cells: int) -> None:
    world, numbers, counted = MPI.COMM_WORLD, itertools.count(), 0
    for may_continue, *pair in itertools.product((False, True), CALLS, CALLS):
        outcomes = []
        for comm in world, MPI.COMM_SELF:
            number = next(numbers)
            os.environ["QUORRA_RESTART_DIR"] = f"{folder}/{number}" if may_continue else ""
            if comm is world or world.rank == 0:
                outcomes.append(play(comm, number, tuple(pair), cells))
        everyones: list[str] = sum(world.allgather(outcomes), [])
        assert len(set(everyones)) == 1, (may_continue, pair, everyones)
        counted += everyones[0] == "counted"
    assert counted > len(CALLS) ** 2, counted


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
