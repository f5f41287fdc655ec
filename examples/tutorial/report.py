"""Draws the peak depth and the arrival time, and checks them. Usage: report.py STUDY_DIR OUTPUT_DIR

Quorra did not keep the floods, but this solver is quick enough to compute them all again.
"""

import sys
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
from chute import flood

import quorra

ARRIVED_M = 0.1  # as in study.toml

maps = quorra.open(sys.argv[1]).load()
inflow, roughness = maps.parameter_inflow.values, maps.parameter_roughness.values
depths = np.array(list(flood(inflow[:, None], roughness[:, None], maps.step.size)))
wet = depths > ARRIVED_M
of_each_run = {
    "peak": depths.max(axis=0),
    "arrival": np.where(wet.any(axis=0), maps.time.values[wet.argmax(axis=0)], np.inf),
}

figure, panels = plt.subplots(1, 2, figsize=(10, 3.6), layout="constrained")
for panel, field, percentiles in zip(panels, of_each_run, [(99, 50), (5, 50, 95)]):
    ordered = np.sort(of_each_run[field], axis=0)
    for percentile in percentiles:
        at = maps.sel(percentile=percentile)
        exact, estimate = ordered[-(-percentile * len(ordered) // 100) - 1], at[field].values
        inside = (at[field + "_lower"] <= exact) & (exact <= at[field + "_upper"])
        both = np.isfinite(exact) & np.isfinite(estimate)
        print(
            f"{field:8}p{percentile:<3} worst error {abs(estimate[both] - exact[both]).max():.3f} "
            f"{maps[field].units}, inside its interval in {int(inside.sum())} of {exact.size} cells"
            + (
                f", never in {np.isinf(estimate).sum()} (exactly: {np.isinf(exact).sum()})"
                if not both.all()
                else ""
            )
        )
        panel.plot(maps.cell_x, estimate, label=f"{percentile}th percentile")
        panel.plot(maps.cell_x[::20], exact[::20], "k.", markersize=4)
    panel.plot([], [], "k.", markersize=4, label="Exact")
    panel.set(xlabel="Distance down the chute (m)", xlim=(0, 400), ylim=(0, None))
    panel.legend()
panels[0].set(title=f"Peak depth in {maps.run.size} floods", ylabel="Depth (m)")
panels[1].set(title="Arrival of 10 cm of water", ylabel="Time (s)")
figure.savefig(Path(sys.argv[2]) / "chute-report.png")
