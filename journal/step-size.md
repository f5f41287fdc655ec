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
