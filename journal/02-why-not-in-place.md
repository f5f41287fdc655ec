# Why estimators updated at each timestep cannot keep the promises

The obvious in-transit server, and Melissa's, adds each step to its estimators on arrival. It needs
no staging at all. We tried to rescue it on paper in three ways before giving it up.

## There is never a moment to answer

Every answer must match a manifest, with no run in some cells and not in others. Updated in place,
the estimators hold a whole number of runs only while no run is between its first step and its last.
We simulated 4,000 runs of about 300 s (log deviation 0.35) and 120 steps:

| runs at once | half-folded runs, on average | time with none |
|---|---|---|
| 4 | 4.0 | 2.8 s of 88 hours |
| 30 | 29 | 1.0 s of 12 hours |
| 300 | 263 | 1.0 s of 80 minutes: before the first step of the first run |

Draining the cluster for each query would idle half of it for five minutes at a time.

## A dead run cannot be taken out

- **Subtract it.** A Robbins-Monro step depends on the iterate that it met, and every later step
  depends on that one. With 263 runs interleaved there is nothing to subtract.
- **Go back to a checkpoint that excludes it.** By the table, every checkpoint holds parts of some
  263 unfinished runs. If one attempt in twenty dies, the chance that none of them does is 0.95^263,
  about one in 700,000. No checkpoint would ever be clean.
- **Go back and replay the others.** Their codes are no use, since they were taken against markers
  that the dead run had moved. Their values would be needed, which means storing the runs.

Melissa 0.7 shows the result. A run killed at step 2 of 4 stayed in those two steps, and its retry
left a mixture of both attempts.

## Exactly once cannot be checked

In place, the order in which runs reach a cell differs from step to step, and depends on timing. No
checker could recompute a map, and one run too many among 4,000 hides inside any error bound. Folding
whole runs in the manifest's order makes each cell a pure function of the manifest. Every test and
benchmark here uses that: it compares bits.
