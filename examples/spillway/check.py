"""Usage: check.py maps.nc. Measures the demo's maps against exact quantiles.

Quorra never stored the runs, but the demo's solver is synthetic, so they can be computed again.
"""

import sys

import numpy as np
import xarray

from support.reference import exact_quantiles
from support.synthetic import Ensemble

SAMPLED_SERIES = 20_000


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
    return 1 if outside else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
