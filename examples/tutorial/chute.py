"""A flood runs down a spillway's chute, as a kinematic wave. Usage: chute.py INFLOW ROUGHNESS"""

import sys

import numpy as np

import quorra

CELLS, CELL_M, WIDTH_M, SLOPE = 400, 1.0, 40.0, 0.02
STEP_S, SUBSTEPS = 2.0, 100

inflow, roughness = map(float, sys.argv[1:])
depth = np.zeros(CELLS)

with quorra.attach(np.arange(CELLS)) as run:
    for step in range(run.steps):
        for time in STEP_S * (step + np.arange(SUBSTEPS) / SUBSTEPS):
            entering = inflow / WIDTH_M * np.exp(-(((time - 25) / 12) ** 2))
            leaving = np.sqrt(SLOPE) / roughness * depth ** (5 / 3)  # Manning's formula
            depth -= STEP_S / SUBSTEPS / CELL_M * np.diff(leaving, prepend=entering)
        run.send("depth", step, np.where(depth < 0.001, 0, depth))  # a film counts as dry
