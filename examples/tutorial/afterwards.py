"""What kept values allow once a study has ended. Usage: afterwards.py DIRECTORY CELL

The study keeps the values of its peak. This needs python3-openturns.
"""

import sys

import numpy as np
import openturns as ot

import quorra

maps = quorra.open(sys.argv[1])
peak = maps.peak_values.sel(cell=int(sys.argv[2])).dropna("run")  # a withdrawn run has NaN
inflow, roughness = maps.parameter_inflow.sel(run=peak.run), maps.parameter_roughness.sel(
    run=peak.run
)

print(f"exact p95: {np.quantile(peak, 0.95, method='inverted_cdf'):.3f} m")
print(f"median if the inflow is over 500 m3/s: {float(peak[inflow > 500].median()):.3f} m")

# Total indices, which count interactions too, from a polynomial chaos fitted to the same runs.
laws = [ot.Gumbel(100, 400), ot.LogNormal(np.log(0.02), 0.15)]  # as in study.toml
basis = ot.OrthogonalProductPolynomialFactory([ot.HermiteFactory()] * len(laws))
terms = basis.getEnumerateFunction().getStrataCumulatedCardinal(4)  # up to that degree
chaos = ot.FunctionalChaosAlgorithm(
    ot.Sample(np.column_stack([inflow, roughness])),
    ot.Sample(peak.values.astype(float)[:, None]),
    ot.ComposedDistribution(laws),
    ot.FixedStrategy(basis, terms),
)
chaos.run()
indices = ot.FunctionalChaosSobolIndices(chaos.getResult())
for i, name in enumerate(["inflow", "roughness"]):
    first, total = indices.getSobolIndex(i), indices.getSobolTotalIndex(i)
    print(f"{name}: {first:.1%} of the variance alone, {total:.1%} in all")
