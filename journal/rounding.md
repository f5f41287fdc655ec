# Rounding to float32

**The problem.** The bound on the rank error was true of the rounded values, and a tie counts as right if any of its
ranks is. Rounding makes ties. With 300 runs of 101,325 ± 0.01 Pa, a few floats hold every value, so the bound read
about 0, while among the doubles as sent the estimate was up to 35 points off. A warning in the report was all that said so.

The hard part is that the servers cannot tell those ties from real ones. A boundary that is fixed at 0.1, and a cell
that has 0.1 ± 10⁻¹², both arrived as the same float in every run.

## Options

Only the last was built. The others fell to argument.

| Option | Why not |
|---|---|
| Stop the study if a cell's extremes are under 256 steps apart after a few runs | It misses a cell within one float, a tight cluster among values that are far apart, and whatever begins later. It would also stop ordinary studies: the dam break had 1,252 such series [of 50,400](openfoam.md). |
| Allow for every tie, when reading | True, but a fixed boundary would get a bound of 99 points, and so would any atom of a solver that computes in float32. |
| Send and keep a few bits of what rounding dropped | It would serve any constant. But it changes the shuffle, the wire, staging, the log and the state, and a byte adds a quarter to the traffic. |
| Round up or down by a hash of the double, so that any spread shows as two floats | Two distinct values are missed half the time, and half of all constants read wrongly, as 0.099999994. |
| **Allow for every tie, unless it is known to be real** | Chosen. |

Two things are cheap to know. A solver knows whether it had to round a field at all, which costs it one look at the first
inexact value. It says so when it seals, and the commit records it, so each epoch has one answer. And the old rule that only
zero becomes zero extends to a sparse set of round numbers: the rare other value that is nearest to such a float
goes to the float on its other side. That moves 0.01% of lognormal values about 1, 0.8% near 101,325, and 6% near 700, where round numbers are
densest. The fold and the state are untouched: only the reading of a bound differs.

## What it gave

4,000 cells and five percentiles, in points. The mean is that of the worst percentile. A reading is broken if its error
among the doubles exceeds its bound.

| Data | Runs | Worst error | Mean bound, before and after | Worst bound | Broken, of 20,000 |
|---|---|---|---|---|---|
| 101,325 ± 0.01 | 300 | 35 | 0.03, 37.4 | 1.0, 44 | 17,328, 0 |
| 101,325.3 ± 0.0001 | 300 | 99 | 0, 99 | 0, 99 | 20,000, 0 |
| Half that, and half ± 1,000 | 300 | 33 | 2.9, 26.6 | 7.7, 34 | 4,227, 0 |
| 101,325 ± 2 | 4,000 | 0.9 | 2.6, 2.9 | 6.9, 8.3 | 47, 0 |
| Normal | 200 | 6.5 | 5.4, 8.4 | 16, 21 | 396, 0 |
| Normal | 4,000 | 1.4 | 2.89, 2.90 | 7.5, 12.6 | 20, 0 |
| Lognormal | 4,000 | 0.8 | 2.93, 2.95 | 6.8, 6.8 | 17, 0 |

We had not expected plain normal data to break the old bound. A marker is often a run's own value, which may have lain
on either side of it.

## What it costs

- **Ordinary bounds are looser.** An estimate that sits on a marker had only that marker's slack against it. But the markers cannot
  rule out that a whole gap's runs share that float, so now the gap counts. Rounding every value upwards would avoid this, since a
  marker's counts would then be exact for the doubles. We did not try it: it moves half of all values, and the estimator's snapping would have to change.
- **A constant that is not round,** such as 1/3, gets the widest bound. That is true, since its float is above every run, but unhelpful.
- **Narrowing is slower.** The first version tested for round numbers among the doubles, and took 1.2 ns a value in
  the cache where plain narrowing took 0.3; inlined, it took 1.0. We had guessed 0.25 more. Looking among the floats, twice as many at a time, takes 0.65
  against 0.2. Near 101,325 it took 1.1 to 1.3 while that look allowed a margin, and takes 0.8 now that it is exact. A field that is all one round number takes 1.7 to 2.0.
  Prefetching the next batch gained nothing.

  A Python solver's whole CPU time, for 5 million doubles a run, went from 2.4-2.6 ns a value to 3.1-3.4 on lognormal data, and to 3.3-3.8 near 101,325
  (medians of 20 runs, in three alternated trials, on a machine whose cores were all busy). That is about 1 s of one core for a run of Lockgate,
  but a third of the client's cost, and more than we wanted. Solvers that send floats, and float64 fields, pay nothing.

## A trap

0.1 lies just below its float. A value between the two is moved down, and so passes 0.1 itself, which is not. Moving it up instead keeps the order, but
puts it more than a step from where intervals assume. So it goes down, and an exceedance at such a threshold treats
both floats as doubtful.
