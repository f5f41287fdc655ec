"""Draws the tutorial's two pictures from a study. Usage: plot.py STUDY_DIR OUTPUT_DIR"""

import sys
from pathlib import Path

import matplotlib.pyplot as plt

import quorra

SNAPSHOT_STEP = 19
DISTANCE = "Distance down the chute (m)"
DEPTH = "Depth (m)"


def draw_maps(maps):
    """Three percentiles, each over the whole chute and the whole flood."""
    shown = maps.depth.sel(percentile=[5, 50, 95])
    figure, panels = plt.subplots(1, 3, figsize=(10, 3.4), sharey=True, layout="constrained")
    for panel, percentile in zip(panels, shown.percentile.values, strict=True):
        depth = shown.sel(percentile=percentile)
        image = panel.pcolormesh(
            maps.cell_x, maps.time, depth, cmap="Blues", vmin=0, vmax=float(shown.max())
        )
        panel.axhline(float(maps.time[SNAPSHOT_STEP]), color="0.3", linestyle=":")
        panel.set(title=f"{percentile:g}th percentile", xlabel=DISTANCE)
    panels[0].set_ylabel("Time (s)")
    figure.colorbar(image, ax=panels, label=DEPTH)
    figure.suptitle(f"Water depth in {maps.run.size} floods")
    return figure


def draw_band(maps):
    """The percentiles along the chute at one moment."""
    now = maps.isel(step=SNAPSHOT_STEP)
    depth = {int(p): now.depth.sel(percentile=p) for p in now.percentile}
    figure, panel = plt.subplots(figsize=(10, 3.8), layout="constrained")
    panel.fill_between(now.cell_x, depth[1], depth[99], color="#c6dbef", label="1st to 99th")
    panel.fill_between(now.cell_x, depth[5], depth[95], color="#6baed6", label="5th to 95th")
    panel.plot(now.cell_x, depth[50], color="#08306b", label="Median")
    high = now.sel(percentile=95)
    panel.plot(now.cell_x, high.depth_lower, color="#d94801", linewidth=0.7)
    panel.plot(
        now.cell_x,
        high.depth_upper,
        color="#d94801",
        linewidth=0.7,
        label="Guaranteed interval of the 95th",
    )
    panel.set(xlabel=DISTANCE, ylabel=DEPTH, ylim=(0, 1.2 * float(depth[99].max())))
    panel.set_title(f"Percentiles of depth after {float(now.time):g} s, in {maps.run.size} floods")
    panel.margins(x=0)
    panel.legend(loc="upper left", ncols=2)
    return figure


study, output = sys.argv[1], Path(sys.argv[2])
with quorra.open(study) as maps:
    maps.load()
    draw_maps(maps).savefig(output / "chute-maps.png")
    draw_band(maps).savefig(output / "chute-band.png")
