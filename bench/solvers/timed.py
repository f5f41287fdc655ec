"""The same as timed.c."""

import os
import sys
import time

import numpy as np

from quorra import attach

rank, comm = os.environ.get("OMPI_COMM_WORLD_RANK"), None
if rank:
    from mpi4py import MPI

    comm = MPI.COMM_WORLD
with open(f"{sys.argv[1]}/{rank or 0}", "rb") as file:
    ids = np.fromfile(file, np.int64, np.fromfile(file, np.int64, 1)[0])
    values = list(np.fromfile(file).reshape(2, -1))
if comm:
    comm.Barrier()

began = time.process_time()
with attach(ids, comm) as run:
    attached = time.process_time()
    for step in range(int(sys.argv[2])):
        run.send("depth", step, values[step % 2])
sys.stdout.write(f"{attached - began} {time.process_time() - began}\n")
