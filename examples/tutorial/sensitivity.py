"""Draws what drives the depth. Usage: sensitivity.py STUDY_DIR OUTPUT_DIR"""

import sys
from pathlib import Path

import matplotlib.pyplot as plt

import quorra

maps = quorra.open(sys.argv[1])
shares = {
    f"Due to the {name} alone": maps.depth_sensitivity.sel(depth_inputs=name)
    for name in maps.depth_inputs.values
}
shares["Unexplained"] = maps.depth_unexplained

figure, panels = plt.subplots(1, 3, figsize=(10, 3.4), sharey=True, layout="constrained")
for panel, (title, share) in zip(panels, shares.items()):
    picture = panel.pcolormesh(
        maps.cell_x, maps.time, 100 * share, vmin=0, vmax=100, cmap="magma_r"
    )
    panel.set(title=title, xlabel="Distance down the chute (m)", facecolor="0.85")
panels[0].set(ylabel="Time (s)")
figure.colorbar(picture, ax=panels, label="Share of the depth's variance (%)")
figure.savefig(Path(sys.argv[2]) / "chute-sensitivity.png")
