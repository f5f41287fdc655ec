"""Usage: check.py maps.nc. Measures the demo's maps against exact quantiles.

Quorra never stored the runs, but the demo's solver is synthetic, so they can be computed again.
"""

import sys
from dataclasses import replace

import numpy as np
import xarray

from support.reference import exact_quantiles
from support.synthetic import Ensemble

SAMPLED_SERIES = 20_000
SAMPLED_CELLS = 2000
ARRIVED_M = 0.5  # as in study.toml
PLACES = {"reservoir": (30, 0), "chute": (80, 4), "stilling basin": (110, 0), "river": (182, -4)}


def misses(maps: xarray.Dataset, field: str, sent: np.ndarray, at: tuple) -> tuple[int, int]:
    """How many exact percentiles are outside their interval, and how many estimates outside the
    stated error. `sent` is [run, series], and `at` picks those series from a map."""
    percentiles = maps["percentile"].values
    exact = exact_quantiles(sent, percentiles.tolist())
    estimate, lower, upper = (
        maps[field + end].values[(..., *at)] for end in ("", "_lower", "_upper")
    )
    inside = (lower <= exact) & (exact <= upper)
    within = np.isclose(estimate, exact, rtol=0, atol=maps[field].absolute_error)
    return np.count_nonzero(~inside), np.count_nonzero(~within)


def explain_sensitivity(maps: xarray.Dataset) -> None:
    print("What drives the peak depth: each input's share of its variance:")
    print("  place           flood      tailwater  unexplained")
    for place, (x, y) in PLACES.items():
        at = maps.isel(cell=np.hypot(maps.cell_x - x, maps.cell_y - y).values.argmin())
        shares = zip(at.peak_depth_sensitivity.values, at.peak_depth_sensitivity_margin.values)
        columns = "".join(f"{share:4.0%} ± {margin:<4.0%}" for share, margin in shares)
        print(f"  {place:<15}{columns}{at.peak_depth_unexplained.item():4.0%}")
    print(
        "  The flood alone fills the reservoir, and the tailwater matters only in the river. The\n"
        "  rest is due to eddies, which are no input, and to the two inputs acting together.\n"
        "  To see these as maps, choose peak_depth and Sensitivity on the page."
    )


def main(path: str) -> int:
    maps = xarray.open_dataset(path, decode_timedelta=False)
    ensemble = Ensemble("spillway", maps.sizes["cell"], maps.sizes["step"])
    percentiles = maps["percentile"].values.tolist()
    inputs = [maps[name].values for name in ("run", "parameter_flood", "parameter_tailwater")]

    def values_at(cells: np.ndarray, steps: np.ndarray) -> np.ndarray:
        return np.vstack(
            [
                replace(ensemble, flood=flood, tailwater=tailwater).values([run], cells, steps)
                for run, flood, tailwater in zip(*inputs)
            ]
        )

    random = np.random.default_rng(0)
    steps = random.integers(ensemble.steps, size=SAMPLED_SERIES)
    cells = random.integers(ensemble.cells, size=SAMPLED_SERIES)
    sent = values_at(cells, steps)
    exact = exact_quantiles(sent, percentiles)
    print(f"Checked against the runs themselves, at {SAMPLED_SERIES} random cells and steps:")
    print("  percentile  typical error  worst error")
    errors = 1000 * np.abs(maps["depth"].values[:, steps, cells] - exact)
    for percentile, row in zip(percentiles, errors):
        print(f"  {percentile:<10g}  {row.mean():10.2f} mm  {row.max():8.1f} mm")
    print(f"  Depths reach {exact.max():.1f} m.")

    some = cells[:SAMPLED_CELLS]
    floods = values_at(some, np.arange(ensemble.steps)[:, None])  # [run, step, cell]
    peaks, wet = floods.max(axis=1), floods > ARRIVED_M
    arrivals = np.where(wet.any(axis=1), maps["time"].values[wet.argmax(axis=1)], np.inf)
    print(f"The maps for the report, checked at {SAMPLED_CELLS} random cells:")
    peak, exact = (
        maps["peak_depth"].sel(percentile=99).values[some],
        exact_quantiles(peaks, [99])[0],
    )
    error = 1000 * np.abs(peak - exact)
    print(
        f"  p99 of peak depth    up to {peak.max():.1f} m; "
        f"typical error {error.mean():.2f} mm, worst {error.max():.1f} mm"
    )
    median, exact = (
        maps["arrival"].sel(percentile=50).values[some],
        exact_quantiles(arrivals, [50])[0],
    )
    never = np.isinf(median)
    worst = np.abs(median[~never] - exact[~never]).max()
    print(
        f"  median arrival time  {median.min():.0f} to {median[~never].max():.0f} s, and never in "
        f"{never.mean():.0%} of the cells; worst error {worst:.2f} s"
    )

    explain_sensitivity(maps)

    outside, missed = np.sum(
        [
            misses(maps, "depth", sent, (steps, cells)),
            misses(maps, "peak_depth", peaks, (some,)),
            misses(maps, "arrival", arrivals, (some,)),
        ],
        axis=0,
    )
    checked = len(percentiles) * (SAMPLED_SERIES + 2 * SAMPLED_CELLS)
    print(f"Exact quantiles outside their guaranteed interval: {outside} of {checked}")
    print(f"Estimates outside the stated error: {missed} of {checked}")
    return 1 if outside or missed else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
