"""A flood runs down a spillway's chute, as a kinematic wave. Usage: chute.py INFLOW ROUGHNESS"""

import sys

import numpy as np

import quorra

CELLS, CELL_M, WIDTH_M, SLOPE = 400, 1.0, 40.0, 0.02
STEP_S, SUBSTEPS = 2.0, 100


def flood(inflow, roughness, steps):
    """Yields the depths at each step. Columns of parameters give many floods at once."""
    depth = np.zeros(np.broadcast(inflow, np.zeros(CELLS)).shape)
    for step in range(steps):
        for time in STEP_S * (step + np.arange(SUBSTEPS) / SUBSTEPS):
            entering = inflow / WIDTH_M * np.exp(-(((time - 25) / 12) ** 2))
            leaving = np.sqrt(SLOPE) / roughness * depth ** (5 / 3)  # Manning's formula
            depth -= STEP_S / SUBSTEPS / CELL_M * np.diff(leaving, prepend=entering)
        yield np.where(depth < 0.001, 0, depth)  # a film counts as dry


if __name__ == "__main__":
    inflow, roughness = map(float, sys.argv[1:])
    with quorra.attach(np.arange(CELLS)) as run:
        for step, depth in enumerate(flood(inflow, roughness, run.steps)):
            run.send("depth", step, depth)
