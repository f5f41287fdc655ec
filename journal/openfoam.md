# Streaming from OpenFOAM

## Decisions

- **The function object stops the solver itself.** OpenFOAM turns an error in a function object's
  constructor into a warning, computes to the end and exits 0. So it attaches first, after the
  solver's first time step, and reads its settings second: a mistake then has an attempt to be reported against, and the launcher shows it.
- **It checks the clock.** Runs take different time steps, and a percentile over different times means
  nothing. It refuses controls by step count, and any output that is a thousandth of an interval off.
- **It finishes after the last step,** not in `end()`, whose call depends on the controls.

## What we measured

`scripts/bench openfoam`: 200 interFoam runs of 2,520 cells, 20 steps and three fields, with 20 of
them killed halfway, against the files that the same runs wrote.

| | |
|---|---|
| Intervals that miss the exact quantile | 0 of 756,000 |
| Maps against the scalar estimator | the same bits |
| Rank error, mean and worst | 0.0056 and 0.15 |
| Slowdown of a 3.2 s run, median and range of 10 pairs | 6.7% (-0.6% to 12%), on a busy machine |
| Time inside the function object | 0.12 s |

That time is mostly the waits for admission and for the acknowledgment, which do not grow with the
run's length: in a separate trial they took 15 to 170 ms and 90 to 360 ms, and a send of 20,000 cells
0.05 ms. So runs of three seconds miss the 1% target, and we expect those of a minute to meet it.

## What went wrong

- **Our checker first reported rank errors of 0.99** for the water fraction, with only 12 runs, when
  the estimator is exact. interFoam leaves fractions too small for a float in the air. Quorra rounds
  those to the smallest float, so that only a dry cell reads as zero; the checker rounded them to zero.
- **float32 is too coarse for that field,** and Quorra said so: it could not resolve the spread in
  1,252 of 50,400 series. The example now uses float64 for it.
- **A sloping weir made Debian's interFoam diverge** in its first steps, without Quorra, under every
  scheme that we tried. We did not find out why. The example has a square sill.

## The smaller rules

If a field has no times and fewer `steps` than the study or another field, they are spread evenly and end with the last, so a single step is the final state.
A run that sent a field at other times than the counted runs did, as after an edit of `[time]` or `writeInterval`, is refused at its end.

**Only the solver sends.** `postProcess`, `-postProcess` and `potentialFoam` load the function object, and it does nothing.

**Only values in cells and on patches can be sent.** Quorra stops the solver if a field is unknown, is a tensor, or lies on inner faces or
points. It does so too if a field that has values only on the boundary, such as `yPlus`, has not been given a place.
