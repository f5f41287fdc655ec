"""metered.py DIR RUN MEMORY: sends a run, and prints how much that raised its peak memory."""

import re
import sys
from pathlib import Path

import numpy as np

import quorra


def peak_bytes() -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0])


values = np.random.default_rng().random(100_000)
directory, run_id, memory = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
with quorra.attach(np.arange(values.size), dir=directory, run=run_id, memory=memory) as run:
    before = peak_bytes()
    for step in range(run.steps):
        run.send("depth", step, values)
print(peak_bytes() - before)
