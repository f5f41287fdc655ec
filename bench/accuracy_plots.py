"""Draws the pictures in docs/reference/accuracy.md, given the FILE of `scripts/bench accuracy
--rows`."""

import json
import sys
from pathlib import Path

import numpy as np
from accuracy import DATA, ESTIMATORS, REALISTIC, Row, among
from matplotlib.figure import Figure
from support.reference import exact_quantiles, reference_maps

IMAGES = Path(__file__).resolve().parents[1] / "docs" / "images"


def draw_families(rows: list[Row]) -> Figure:
    figure = Figure(figsize=(8, 5), layout="constrained")
    axes = figure.subplots()
    sources = [name for name in dict.fromkeys(row["source"] for row in rows) if name != "constant"]
    for estimator, marker in zip(ESTIMATORS, "os^vx"):
        chosen = among(rows, estimator, REALISTIC)
        errors = [
            100 * max(max(row["mean_error"]) for row in chosen if row["source"] == source)
            for source in sources
        ]
        axes.semilogx(errors, sources, marker, label=estimator)
    axes.invert_yaxis()
    axes.grid(alpha=0.3)
    axes.set_xlabel("mean rank error at the worst percentile, in percentile points")
    axes.legend(loc="lower center", bbox_to_anchor=(0.45, 1), ncols=5, frameon=False, fontsize=9)
    return figure


def draw_interval() -> Figure:
    with np.load(DATA) as arrays:
        values = arrays["u"][:, :1]
    counts = np.unique(np.geomspace(10, len(values), 300).astype(int))
    maps = np.array([reference_maps(values[:n], 0, 0, planned_runs=len(values)) for n in counts])
    exact = np.array([exact_quantiles(values[:n]) for n in counts])
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    for index, name in ((3, "95th percentile"), (2, "median"), (1, "5th percentile")):
        estimate, lower, upper = maps[:, :, index, 0].T
        axes.fill_between(counts, lower, upper, alpha=0.25)
        axes.semilogx(counts, estimate, label=f"{name} and its interval")
    axes.plot(counts, exact[:, 1:4, 0], "k:", linewidth=1, label=["exact", "_", "_"])
    axes.set(xlabel="runs", ylabel="speed in one dam-break cell, m/s")
    axes.legend(loc="lower center", bbox_to_anchor=(0.48, 1), ncols=4, frameon=False, fontsize=8)
    return figure


if __name__ == "__main__":
    draw_families(json.loads(Path(sys.argv[1]).read_text())).savefig(
        IMAGES / "accuracy-families.png"
    )
    draw_interval().savefig(IMAGES / "accuracy-interval.png")
