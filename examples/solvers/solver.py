"""A flood that fills a channel. Usage: mpirun -n 4 python3 solver.py INFLOW"""

import sys

import numpy as np
from mpi4py import MPI

import quorra

CELLS = 1000
inflow = float(sys.argv[1]) if len(sys.argv) > 1 else 100.0
comm = MPI.COMM_WORLD

# Any partition will do. Here the cells are dealt out like cards.
cell_ids = np.arange(comm.rank, CELLS, comm.size)

# With the cells' centres, Quorra can refuse a run whose mesh is not the study's.
with quorra.attach(cell_ids, comm, centres=cell_ids + 0.5) as run:
    for step in range(run.steps):
        run.send("depth", step, inflow * (step + 1) / (cell_ids + 100))
# Leaving the block waits for the acknowledgment. An exception abandons the attempt.
