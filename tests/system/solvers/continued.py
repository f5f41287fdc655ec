"""Needs three jobs, with a checkpoint after every second step. Usage: continued.py ORDER [LINES].
ORDER is which it writes first, "save" or "own". The test's LINES run between the two."""

import os
import sys
from pathlib import Path
from typing import Callable

import numpy as np

import quorra

order, lines = (*sys.argv[1:], "")[:2]
rank, ranks, comm = 0, 1, None
if "OMPI_COMM_WORLD_RANK" in os.environ:
    from mpi4py import MPI

    comm = MPI.COMM_WORLD
    rank, ranks = comm.rank, comm.size
folder = Path(os.environ["QUORRA_RESTART_DIR"])
cells = np.arange(rank, int(os.environ.get("CELLS", 1000)), ranks)


def own_checkpoint(step: int) -> Path:
    """One that saves first needs only one."""
    return folder / f"own-{step if order == 'own' else 'last'}.{rank}"


with quorra.attach(cells, comm) as run:
    first = 0
    if order == "own" and (saved := run.resume()) is not None:
        first = int(own_checkpoint(saved).read_text())
    if order == "save" and own_checkpoint(0).exists():
        run.resume(first := int(own_checkpoint(0).read_text()))
    for step in range(first, run.steps):
        if step > first and step % 2 == 0:
            writes: list[Callable[[int], object]] = [
                run.save,
                lambda step: own_checkpoint(step).write_text(str(step)),
            ]
            writes[order == "own"](step)
            exec(lines)
            writes[order != "own"](step)
            if step % 4 == 0:
                if comm:
                    comm.Barrier()
                sys.exit(75)
        run.send("depth", step, (run.id + 1.0) * np.maximum((cells + 5 * step) % 12 - step, 0))
