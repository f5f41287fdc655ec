"""zombie.py DIR STEPS: sends that many steps of poison as run 0, stops, and goes on when woken."""

import signal
import sys

import numpy as np

import quorra
from support.solvers import CELLS, FIELDS, POISON, STEPS

with quorra.attach(np.arange(CELLS), dir=sys.argv[1], run=0) as run:
    for step in range(STEPS + 1):
        if step == int(sys.argv[2]):
            signal.raise_signal(signal.SIGSTOP)
        for field in FIELDS if step < STEPS else []:
            run.send(field, step, np.full(CELLS, POISON))
