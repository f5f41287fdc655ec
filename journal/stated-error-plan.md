# What the plan asks for a stated error

**The problem.** Lockgate's least memory was 1.74 TB, or 1,820 bytes a series. Of those, 485 were the state, and 784 were room for retries that safety does not
need, since a rank can [go on from disk](bugs/study-waits-for-memory.md).

| Lockgate, from `quorra plan` | In slots | In [packed tiles](packed-tiles.md) |
|---|---|---|
| Least memory | 1.74 TB | 494 GB |
| Memory that keeps full speed after a retry | within the least | 860 GB, with eight runs staged |
| Disk, both copies | not given apart | 1.6 TB |
| The same, with a retry's overflow | 4.05 TB | 2.0 TB |

## The choices

- **The state is a formula, fitted to peaks.** Ranks need it too often for a trial. It is the larger of the warm-up, at 300 bytes, and 68 bytes plus 4.2 for each marker
  that `Promise` expects. We fitted it to 48 studies, with errors from 0 to 25, 20 to 20,000 runs, both precisions and six lists of percentiles. For Lockgate it is 318, where the
  worst family peaks at 311. The backlog is part of the peak, and is no longer added.
- **A retry's overflow is a trial.** A formula gave 496 bytes where 252 were needed, and 556 for deciles, which needed 636. So `quorra plan` folds 32 series with their lowest,
  middle or highest fifth last. Ranks need only a cap, 2.5 times the markers, and give it spare memory before any staging beyond eight runs.
- **Overflow is a shard's, not a slab's.** Steps peak at different times. With no reserve, one slab above its plan would have sent its shard to disk.
- **With a wet share, all markers count as overflow,** against one budget for the rank, since nobody knows which shards are dry. Former, doubled and lingering states are still planned as if wet.

`test_retried_runs_keep_their_error_within_the_plans_memory` gives the ranks just the plan's figure, and kills any that passes it.
With 480,000 series and 600 runs, a rank peaked at 60% of the least memory, of which much is the program's own. With five percentiles of one point each and 1,500 runs, it peaked
at 58%, and left up to three shards on disk, even before the retries: the formula is too low there. With the memory for full speed it left none.

## What a tester who had not written it found

No test held the formulas true, so 550 studies of normal values were weighed against them. [`size_test.cpp`](../tests/unit/estimator/packed/size_test.cpp) keeps the worst.

| Found | Times the plan | Now |
|---|---|---|
| A far tail with a small error, such as p99.9 with `error = 0.1`. The plan knew that gaps far from the end can never hold the answer. The tiles used that only for tails that allow almost no error. | 3.3 | Within it. The tiles use the rule whenever the plan's own count of markers would be 3% higher without it. A higher threshold would only have moved the fault. |
| Other states, mostly with one percentile or few runs | 1.9 | Up to 1.17. Covering those would add a fifth to the plan for `error = 1`, which needs none, so they count as overflow. |
| The whole log, which caps a short study's disk, still had the slots' codes of four to eight bits | 3.7 | Within it |

On real processes, ranks with just the least memory used at most 53% of it, in a sorted order and with a fifth retried. A wet share of 0.05 for a mesh that is all wet
also stayed within it, with 27 of 32 shards on disk, at about a fifteenth of the speed.

## Not done

- The disk's plan takes no wet share. A log may grow to twice the *wet* state, and checkpoints are the smaller part.
- A run that is classified ahead is planned at its worst, 2.75 times its values. That is over a quarter of Lockgate's most memory.
