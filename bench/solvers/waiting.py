"""Usage: waiting.py CELLS. It prints when it had attached, and sends 8 for every value."""

import sys
import time

import numpy as np

import quorra

cells = int(sys.argv[1])
with quorra.attach(np.arange(cells)) as run:
    print("times", time.monotonic())
    for step in range(run.steps):
        run.send("depth", step, np.full(cells, 8.0))
