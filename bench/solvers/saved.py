"""The same as saved.c."""

import sys
import time

import numpy as np

from quorra import attach

ids = np.arange(int(sys.argv[1]))
run = attach(ids)
began = time.monotonic()
found = run.resume() is not None
if not found:
    for step in range(run.steps):
        run.send("depth", step, (ids + step).astype(np.float32))
    began = time.monotonic()
    run.save(0)
print(time.monotonic() - began)
if found:
    run.finish()
