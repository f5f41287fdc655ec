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

## Under a limit that the kernel enforces

Two ranks of two threads were shown just the least memory. The largest fifth of the runs failed halfway, and were retried at the end. We made no memory cgroup, since the machine's were not ours to change,
so the limit was `RLIMIT_DATA`, at the same figure. That is stricter in one way: it counts 8 MB for each of about 20 threads' stacks, and heap that has been given back. It leaves out the kernel's own memory.

| Cells, steps and runs | A rank's least memory | With the limit | Resident peak |
|---|---|---|---|
| 334,000, 8, 1,500 | 980 MB | Finished within its error, at 79% of the limit. No state went to disk. | 63% |
| 334,000, 6, 4,000 | 838 MB | Both ranks aborted once, after the last run had counted. They were restarted, and the maps were read. | 80%, in a second trial without the limit, whose data reached 103% during that reading |
| 32,000, 120, 4,000 | 1.39 GB | Both aborted, 20 s after all their states had gone to disk. They were restarted and went on, until we stopped the trial. | Never seen above the limit, every 10 ms |

So the figure held for resident memory, which is what it promises, and **it does not hold for a limit on address space.** A trial in a cgroup is still to be made.

The last row, which came first, went on at about half a run a second, since every fold replayed 300 epochs. A state on disk is now checkpointed every 32 runs. With 480,000 series and 28 of 32 shards on disk, runs 100 to 180 took the ranks
27 CPU-seconds for 78, and the next 80 took 25 for more than 97. That is one trial of each, and the newer build also folds about a tenth faster.

## Not done

- A shard that goes to disk gives none of its planned memory to the others. So with the least memory, a retry sends all of them there at once, where a few would do.
- The disk's plan takes no wet share. A log may grow to twice the *wet* state, and checkpoints are the smaller part.
- A run that is classified ahead is planned at its worst, 2.75 times its values. That is over a quarter of Lockgate's most memory.
