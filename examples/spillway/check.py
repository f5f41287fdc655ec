"""Usage: check.py maps.nc. Measures the demo's maps against exact quantiles.

Quorra never stored the runs, but the demo's solver is synthetic, so they can be computed again.
"""

import sys

import numpy as np
import xarray

from support.reference import exact_quantiles
from support.synthetic import Ensemble

SAMPLED_SERIES = 20_000
STATED_POINTS = [0.4, 1, 2, 1, 0.4]


def main(path: str) -> int:
    maps = xarray.open_dataset(path)
    ensemble = Ensemble("spillway", maps.sizes["cell"], maps.sizes["step"])
    random = np.random.default_rng(0)
    steps = random.integers(ensemble.steps, size=SAMPLED_SERIES)
    cells = random.integers(ensemble.cells, size=SAMPLED_SERIES)
    sent = ensemble.values(maps["run"].values, cells, steps)
    percentiles = maps["percentile"].values.tolist()
    exact = exact_quantiles(sent, percentiles)
    estimate, lower, upper = (
        maps["depth" + suffix].values[:, steps, cells] for suffix in ("", "_lower", "_upper")
    )

    print(f"Checked against the runs themselves, at {SAMPLED_SERIES} random cells and steps:")
    print("  percentile  typical error  worst error")
    for percentile, errors in zip(percentiles, 1000 * np.abs(estimate - exact)):
        print(f"  {percentile:<10g}  {errors.mean():10.2f} mm  {errors.max():8.1f} mm")
    outside = np.count_nonzero((exact < lower) | (exact > upper))
    print(f"  Depths reach {exact.max():.1f} m.")
    print(f"  Exact quantiles outside their guaranteed interval: {outside} of {exact.size}")
    # An estimate must lie between the runs that are so many places from the exact one.
    runs, ordered = len(sent), np.sort(sent.astype("f4"), axis=0)
    places = np.ceil(np.array(percentiles) * runs / 100).astype(int) - 1
    allowed = (np.array(STATED_POINTS) * runs / 100).astype(int)
    lowest, highest = (ordered[np.clip(places + side * allowed, 0, runs - 1)] for side in (-1, 1))
    missed = np.count_nonzero((estimate < lowest) | (estimate > highest))
    print(f"  Estimates outside the stated error: {missed} of {exact.size}")
    return 1 if outside or missed else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
