# Choosing each run's parameters

**The problem.** A retry, a restarted launcher, the report and the export must all agree on a run's
parameters, and a finished study can be extended. So a run's row must be a function of the study
file and the run's id, and never of the run count.

That is natural for Monte Carlo (each draw is a hash of seed, name and run) and for a Sobol
sequence. It is not for a Latin hypercube, whose strata depend on the count. We fix the strata at
the count with which the study began; an extension draws further, independent hypercubes of that
size, or of its first multiple from 100. An extension by less than a whole one is a fair sample, but only partly stratified.

**Which is the default?** We first made it the Latin hypercube, as the one that engineers know. Then
we measured. The model is a flood's depth by Manning's formula, from three uncertain inputs. The
figures are the RMS error of the exact sample quantile of 4,000 runs, over 200 seeds
(`experiments/launcher`).

| | Monte Carlo | Latin hypercube | Sobol, scrambled |
|---|---|---|---|
| p50 | 0.31% | 0.18% | 0.05% |
| p95 | 0.66% | 0.54% | 0.18% |
| p99 | 1.58% | 0.94% | 0.47% |

Sobol's error at p99 is what Monte Carlo would reach with about 11 times the runs, and it extends to
any count, so it became the default. That was a mistake, which a smooth model with three inputs could
not show: the points [follow the run's number](bugs/drawn-parameters-follow-tables-pattern.md), and with many inputs
[each other](bugs/default-design-gives-unused-input-share.md). Since 0.4.0 the default is the Latin hypercube again,
and Sobol's points are drawn in independent pairs, so the last column is history.

**Details that mattered.**

- Sobol's sequence must begin with the origin, or the first 2^k points lose their balance.
  Its normal quantile would be minus infinity, so points are scrambled (Owen's way, by
  hashing), which also lets the seed give independent replicates.
- Values are rounded to 12 digits and kept as text. The solver, the report and the API then see the
  same number, and a maths library that differs in the last bit will hardly ever change a run.
- `min` and `max` restrict the distribution rather than clip the draws, which would pile them up.
- A CSV file is copied into the study's directory. Editing a run's row, or any distribution, is
  refused when the study resumes, because the maps would silently mix two studies.
