# Moments and sensitivity

## The problem

Melissa gives means, variances and Sobol' indices, and Quorra did not. A sum cannot be rebuilt from the log, which holds only the gap
into which each value fell. Yet it must survive a power cut with the same bits, and without storing the runs.

## What is logged

These were compared in NumPy first. Errors are those of the mean, in Monte Carlo standard errors at 4,000 runs, for the worst family.

| Option | More log, bytes a value | Error | |
|---|---|---|---|
| Read the moments from the markers | 0 | 2.0 | Their certain bound is 10 to 35 standard errors. |
| Log the values | 4 | 0 | That stores the runs: 15 TB a copy for Lockgate. |
| A byte within the series' range, rounded to the nearest | 1.02 | 0.41 | One outlier puts all other values on the lowest level. |
| **The same, rounded at random** | 1.02 | 0.04 | |
| Four bits within the gap, rounded at random | 0.5 | 0.05 | |
