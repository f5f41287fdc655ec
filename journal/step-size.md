# The step size, and what it took to meet the error bars

Rank errors here are in percentile points at 4,000 runs. "Biased" is the order in which runs finish
on 300 slots when duration correlates with value. The bars: a mean of 0.2 for the worst family and
percentile, 3 for the worst cell, and a guaranteed bound of 10 for the worst cell.

## Why no classic gain works

| Mean error, worst percentile and order | normal | lognormal | mostly-dry | huge | dambreak-p | dambreak-alpha |
|---|---|---|---|---|---|---|
| Melissa: gain n^-g, g from 0.5 to 1 | 0.64 | 21 | 41 | 49 | 14 | 37 |
| n^-0.6 times the iterates' spread, averaged | 0.61 | 8 | 83 | 0.61 | 1.8 | 33 |
| 1 / (n f) from the five iterates (`compact`) | 1.5 | 1.4 | 0.36 | 0.8 | 1.2 | 2.8 |
| 1 / (n f) from 15 markers (`bracketed`) | 0.12 | 0.12 | 0.056 | 0.13 | 0.13 | 0.19 |

A gain in the data's units (Melissa's) is right only for a deviation near 1. Scaling it by the
iterates' own spread mends that, and nothing else: one number cannot serve both tails of a skewed
cell, and no iterate ever lands on an atom. The gain that theory asks for, 1 / (*n f*), needs the
local density. Fifteen markers that count their values supply it, and their counts also give a
guarantee. The first bracketed prototype had a mean of 0.56 on bimodal data, a worst cell of 11 and
a worst bound of 36, so it missed all three bars.

## What was tried

The trials used a copy of the estimator with switches, on 2,000 to 50,000 series of each family.
Each line is a change against its own baseline, so the lines do not add up. *Noise* is a synthetic
family with solver noise over many decades near 0 and 1; *atom* has one atom strictly inside its
range.

| Idea | Result | Kept |
|---|---|---|
| A rational quadratic for the gain, which can flatten in the middle of a gap, in place of a Möbius curve | bimodal mean 0.57 → 0.46 | yes |
| Never step further than an exponential tail of the neighbouring gap would reach | bimodal 0.46 → 0.36 | yes |
| Put one marker in the middle of any gap that spans half the range | alone, worse: 0.33 → 0.40. With the tail's reach at 0.75: 0.24 | yes |
| Make irregular gaps costly, so that they are split more | bimodal 0.24, but the worst noise cell 4 → 19: voids starve the other gaps | no |
| A witness: wait for an observed value where the gap is much denser than its ends | noise and atom, worst cell 12 → 8 | yes |
| A witness also where the neighbours' slack dwarfs the gap | noise mean 0.30 → 0.20 | yes |
| A witness for every move | normal mean 0.14 → 0.17, and escapes 19 → 46 a series | no |
| Correct a young marker's rank from later counts (below) | biased bimodal 0.28 → 0.21; noise 0.21 → 0.18 | yes |
| Shrink the mass of gaps that no later value has visited | a small gain, and with rounded slack the normal mean went 0.13 → 0.17 | no |
| Guess a witness's rank from where it fell, not as half way | cells above 3, of 170,000: 4 → 0. The full curve did no better than the nearer of two straight lines | yes |
| Try three splits in every gap, not only in the costliest | no gain | no |
| Move at every 1/16 of growth, not 1/8 | no gain, at twice the cost | no |
| A steep penalty on gaps wider than 10 points | bounds above 10: 28 → 3, but bimodal mean 0.19 → 0.21 | no |
| Snap a loosely bounded answer to a well-known marker nearby | worst bound 14.8 → 11.4, with the same mean | yes |
| Let the snap pass over markers that have much slack | worst bound in the benchmark 13.5 → 11.2, then under 10 once a slack of 9 counted as well known | yes |

**Learning costs two bits.** A marker is born with its lower neighbour's `low` and its upper
neighbour's `high`. While it keeps those neighbours, the differences between their bounds are
exactly the later values on each side of it. The earlier values must divide in much the same way, so
the guessed rank is clamped to that confidence interval. A Bayesian update did about as well (0.198
against 0.206), but needs the prior stored. It needs `low` exact and the slack nearly so, which is
why a word holds a 14-bit `low` and a 10-bit slack, where the prototype had a rank and two 8-bit
slacks.

The constants in `src/estimator/tuning.h` came from an evolution strategy on synthetic families, and
then from rounding by hand. The dam-break data was never in the objective, and the benchmark uses
other seeds. It did inform the design: its shape suggested the noise family, and one of its failures
showed that the logarithmic axis was straight among subnormals.

## Wrong guesses

- That wrong ranks caused the bimodal error. With every rank replaced by the true count it only fell
  from 0.46 to 0.38. The step was overshooting into the void.
- That witnesses, which cannot land in a void, would cure it. Their ranks are too uncertain: 0.46 →
  0.56.
- That the worst cells were bad luck. Printing their histories found three defects: a watch on an
  empty gap that starved all others, a watch cancelled each round by dropping its own predecessor
  (bounds of 16 on clamped data), and a witness beside a marker whose phantom mass made later steps
  hug it.

## Where it stands

| `scripts/bench accuracy` | Mean error | Worst cell | Mean bound | Worst bound |
|---|---|---|---|---|
| `--seed 0` | 0.196 | 3 | 3.78 | 8.72 |
| `--seed 1` | 0.195 | 2.85 | 3.77 | 8.45 |
| `--seed 2` | 0.198 | 2.93 | 3.78 | 8.53 |

All three bars are met on these seeds, and none by much. The worst cell is a maximum over 560,000
trials, so other data can exceed it: on the noise and atom families, up to 1 cell in 1,000 is above
3, and the worst seen was 4.6. `bracketed-wide` has room to spare. Values that close in on the
median from both ends defeat the estimate, though never the guarantee: slack, once inherited, is
never recovered.

## The rules in full

These are the details of [`bracketed`](../docs/reference/accuracy.md#how-it-works), as of 0.5.0.

For each series, the estimator keeps the minimum, the maximum and 15 **markers**. A marker is a value *v*, with what is
known of how many runs were at or below it. That number is certain to lie between two integers, *low* and *high*. The
marker also has a best guess at the number, called its *rank*.

1. **Starting.** The first 33 values are sorted. They give the extremes, and every second one between those becomes a marker
   whose count is exact.
2. **Counting.** Each later value adds 1 to the counts of every marker at or above it. So all that matters is which gap
   between markers the value fell in, and that can be written as a 4-bit **code**. To recover from a crash, the servers
   log this code instead of the value. They log the value itself only when the estimator needs it, as when it lies beyond
   the extremes of the last round. Such a value is said to **escape**.
3. **Moving a marker.** Markers move only at a **round**, each time the number of runs has grown by a quarter. The estimator
   splits the gap that is most likely to hold a wanted percentile, weighted by the gap's size, and drops the marker that it
   will miss least. If many values escaped beyond an extreme, it also puts markers among those, whose counts are exact. The
   timesteps take turns at this.
4. **Placing it.** The new marker's value *q* is one Robbins-Monro step from a neighbouring marker *a*: *q* = *a* + gain
   × Σ (α − 1[*x* ≤ *a*]). The sum is over the values *x* so far, and α is the share of them that should lie below the
   new marker. That makes it the number of runs that are missing at *a*, which is known from that marker's rank. The
   gain is 1 / (*n f*), where the density *f* comes from the neighbouring gaps. Where that density cannot be trusted,
   the marker instead waits for the next value that falls in the gap, and takes that **observed value**, which also
   escapes. This is how atoms are found.
5. **Correcting it.** Later values improve a young marker's guessed rank, but never narrow its *low* and *high*.
6. **Reading a percentile.** The estimate is the same kind of step, from a marker to the percentile's own rank. If its
   bound would then exceed 7.5 points, and a marker with a well-known rank is within 2.5 points, that marker's value is
   given instead.

**Why the guarantee holds.** The first markers have exact counts. Each value adds the same 0 or 1 to a marker's true
count, to its *low* and to its *high*. A new marker between *a* and *b* takes the *low* of *a* and the *high* of *b*,
which hold because counts rise with value. Escapes that are known to lie on one side of it narrow that range. Dropping a marker changes no other, and rounding only ever widens the range.
So every marker's true count stays between its *low* and its *high*. It follows that the *k*-th smallest value lies
above every marker whose *high* is below *k*, and at or below every marker whose *low* is at least *k*. Steps 3 to 6
affect only how tight that interval is.

A value that many runs share is an *atom*. One at a cell's minimum or maximum is found once two runs share it. Any other takes two markers.

The error shrinks as runs are added. For the median of normally distributed data, with the default estimator:

| Runs | 100 | 500 | 4,000 | 100,000 |
|---|---|---|---|---|
| Mean error | 1.0 | 0.6 | 0.12 | 0.03 |
| Mean bound | 5.3 | 4.7 | 2.9 | 0.9 |

**A small study's worst cell can be far off.** Over all the data, it was 5 points off after 1,000 runs and 17 after 200, and the
worst bounds were 12 and 36. 

## Measured again for 0.5.0

`scripts/bench accuracy --runs N` now gives a worst cell of 12 points with 1,000 runs and 26.5 with 200, and worst bounds of 14.8 and 32. We first feared a regression,
since 0.4.0's benchmark still gives 17 with 200. But the 26.5 is from `river`, a fifteenth family that 0.4.0's lacks, in a cluster's order. In random order it is 9.5.

The manual's main table had used 256 series of each OpenFOAM field, and had a worst cell of 2.85. With the command's defaults, which anyone can repeat, that is 2.13.
