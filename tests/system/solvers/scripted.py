"""An MPI solver that plays named scripts, one run each, and records how each ended on each rank.

Usage: scripted.py RECORD_FOLDER SCRIPT...   The first is run 0, the next run 1, and so on.
"""

import json
import sys
from pathlib import Path
from typing import Any, Callable

import numpy as np
from mpi4py import MPI

import quorra
from support.solvers import CELLS, FIELDS, POISON, SHUFFLED_CELLS, STEPS, values_of

comm = MPI.COMM_WORLD
rank, last = comm.rank, comm.rank == comm.size - 1
BLOCK = np.array_split(np.arange(CELLS), comm.size)[rank]
SCATTERED = np.array_split(SHUFFLED_CELLS, comm.size)[rank]
UNEVEN = SHUFFLED_CELLS[
    CELLS * rank**2 // comm.size**2 : CELLS * (rank + 1) ** 2 // comm.size**2
]
IN_ORDER = [(field, step) for step in range(STEPS) for field in FIELDS]


def honest(ids: Any, order: Any = IN_ORDER, dtype: Any = float, **options: Any) -> Callable:
    def play(run_id: int) -> None:
        centres = np.where(ids < 0, np.nan, ids + 0.5)
        with quorra.attach(ids, comm, run=run_id, centres=centres, **options) as run:
            for field, step in order:
                values = values_of(run_id, field, step)[ids].astype(dtype)
                values[ids < 0] = np.nan
                run.send(field, step, values)

    return play


def bad_ids(ids: Any) -> Callable:
    """Only the last rank is at fault, here and below."""
    return lambda run_id: quorra.attach(ids if last else SCATTERED, comm, run=run_id)


def bad_centres(centres: Any) -> Callable:
    mine = centres if last else SCATTERED + 0.5
    return lambda run_id: quorra.attach(SCATTERED, comm, run=run_id, centres=mine)


def bad_call(call: Callable[[quorra.Run, Any], object]) -> Callable:
    """Sends poison, and makes `call` in place of step 2 of depth."""

    def play(run_id: int) -> None:
        with quorra.attach(SCATTERED, comm, run=run_id) as run:
            for field, step in IN_ORDER:
                values = np.full(len(SCATTERED), POISON)
                if last and (field, step) == ("depth", 2):
                    call(run, values)
                else:
                    run.send(field, step, values)

    return play


def bad_value(value: float) -> Callable:
    cell = SHUFFLED_CELLS[-1]
    return bad_call(lambda run, v: run.send("depth", 2, np.where(SCATTERED == cell, value, v)))


def diverge(*_: object) -> None:
    raise ArithmeticError("the pressure diverged")


SCRIPTS = {
    "block": honest(BLOCK),
    "reversed": honest(CELLS - 1 - BLOCK),
    "scattered": honest(SCATTERED),
    "dealt": honest(np.arange(rank, CELLS, comm.size)),
    "uneven": honest(UNEVEN),
    "all_on_one_rank": honest(np.arange(CELLS if last else 0)),
    "ghosts": honest(np.insert(BLOCK, np.arange(0, len(BLOCK), 50), -1)),
    "single_precision": honest(SCATTERED, dtype=np.float32),
    "field_by_field": honest(SCATTERED, order=IN_ORDER[1::2] + IN_ORDER[::2]),
    "too_big_to_keep": honest(SCATTERED, memory=1),
    "missing": bad_ids(SCATTERED[:-1]),
    "doubled": bad_ids(np.append(SCATTERED, SHUFFLED_CELLS[0])),
    "out_of_range": bad_ids(np.append(SCATTERED, CELLS)),
    "fractional_ids": bad_ids(SCATTERED + 0.5),
    "wrong_length": bad_call(lambda run, values: run.send("depth", 2, values[1:])),
    "unknown_field": bad_call(lambda run, values: run.send("dpeth", 2, values)),
    "repeated": bad_call(lambda run, values: run.send("depth", 1, values)),
    "skipped": bad_call(lambda run, values: run.send("depth", 3, values)),
    "beyond_the_steps": bad_call(lambda run, values: run.send("depth", STEPS, values)),
    "other_field": bad_call(lambda run, values: run.send("speed", 2, values)),
    "early_finish": bad_call(lambda run, values: run.finish()),
    "nan": bad_value(np.nan),
    "infinity": bad_value(-np.inf),
    "too_large": bad_value(1e39),
    "masked": bad_call(lambda run, v: run.send("depth", 2, np.ma.masked_equal(v, POISON))),
    "complex": bad_call(lambda run, values: run.send("depth", 2, values + 1j)),
    "masked_ids": bad_ids(np.ma.masked_equal(SCATTERED, SHUFFLED_CELLS[-1])),
    "renumbered": bad_centres(np.sort(SCATTERED) + 0.5),
    "no_centres": bad_centres(None),
    "exception": bad_call(diverge),
}

endings = {}
for run_id, name in enumerate(sys.argv[2:]):
    try:
        SCRIPTS[name](run_id)
        endings[name] = "counted"
    except (quorra.QuorraError, ArithmeticError) as error:
        endings[name] = f"{type(error).__name__}: {error}"
Path(sys.argv[1], f"{rank}.json").write_text(json.dumps(endings))
