# What a stated error costs in a rank

**The problem.** `paced --error 2` took in 38 million values a CPU-second at a quarter of Lockgate's share, against a bar of about 100, and fell behind the pace. A rank's peak at the
full share had never been measured. We expected the rank to pay for much beside [the kernels](faster-packed-tiles.md).

**Where it stands.** After the first 100 runs it does not: four fifths of its time are the estimator's. Before them it paid most for fresh pages, which is mended. The peak is within its bar of 10 GB.
**The fold is 2.1 times as fast as 0.4.0's, and 1.9 with AVX2. Three is still missed.** No bit of a state or a log has changed.

## The end of the warm-up

Each column is one trial of `paced --error 2 --ranks 1 --cells 167000 --concurrency 200 --windows 300 --window-s 40 --no-pin`, under `perf`, on a Zen 5 at a load average of 60 to 95. That is a rank's
full share, but without a backup's work. To save disk, `checkpoint_log_ratio` was 0.5. The last column also has the day's changes to [the pool and staging](rank-memory.md).

| | Before | Drafts confirmed in place | And the new pool |
|---|---|---|---|
| CPU-seconds a run: runs 0 to 40 | 0.63 | 0.52 | 0.47 |
| Runs 40 to 80, and the part of that in which folds were in the kernel | 1.67, 0.87 | 0.87, 0.21 | 0.77, 0.14 |
| Runs 300 to 340 (checkpoints) | 0.36 (5) | 0.39 (3) | 0.38 (10) |
| The slowest acknowledgment in each, s | 2.7, 4.8, 0.4 | 1.1, 1.8, 2.4 | 1.0, 1.5, 0.3 |
| The rank's peak, GB | 9.57 | 8.99 | 8.43 |

Seventeen runs of the warm-up were meant to share a buffer, so that the first keys could have its pages. But confirming a draft copied it. So each run ended in 42 kB of its own, and the shared buffers were only a waste,
which all slabs renewed in the same epoch. No state fitted the small holes, so the pool unmapped them and mapped gigabytes afresh.

A draft now becomes its record where it lies. A slab gets one buffer for the rest of its warm-up, and slabs take turns over the first 17 runs. For later drafts we tried four homes, in `quorra-estimator-speed`
with 480 slabs, 400 runs and `--ahead 19 --disorder 0.5`. Entries are the peak and what was unmapped, in MB, from one run each.

| | The pool's slack is 1/22 | 1/8 |
|---|---|---|
| A buffer for each draft, and a copy if it shrinks by a quarter | 2,010, 1,510 | 2,160, 160 |
| **A buffer for each draft, which its record keeps** | **2,070, 180** | 2,080, 10 |
| A buffer for each pass, and records copied into one for 20 | 2,230, 870 | 2,250, 10 |
| A buffer for each pass, which its records keep | 2,050, 750 | 2,120, 170 |

We had guessed that the first would be best. A record is still copied if a block of them would waste more than the staged runs take, as in a sorted order.

## The kernels

`quorra-estimator-speed --error 2 --slabs 2 --copies 8`, in ns a value, three times. **The programs took turns on one core,** with `taskset`. On a busy machine that tells a difference of 2%, where separate cores gave 13% for nearly the same code.

| | 0.4.0 | Before | Now, but for the sorting below |
|---|---|---|---|
| AVX-512, 19 runs foreseen | 15.5-16.6 | 8.5-9.1 | **7.5-7.9** |
| 7 foreseen | 17.8-18.8 | 9.0-9.6 | **8.4-8.9** |
| AVX2, 19 foreseen | 21.2-22.0 | 12.2-12.6 | **11.2-11.7** |
| 7 foreseen | 22.4-25.2 | 12.7-13.2 | **11.9-12.5** |

| Change, each from one pair of runs | ns a value | |
|---|---|---|
| The next group's values are prefetched run by run. Tile by tile, 20 requests fell in one set of the cache, or so we suppose, since the buffers begin on pages. | 1.70 to 1.25 in the search | Kept. A rank's search went only from 1.66 to 1.46. |
| A claimant's rivals are found for 64 series at once | 0.31 to 0.19 | Kept |
| Confirming in place, with one prefetch less in the search's loop | 8.24 to 8.06 in all, and 12.5 to 12.0 with AVX2 | Kept |
| A tile's escapes are sorted by a network, so that ties are neighbours and sweeps begin higher | 8.04 to 7.93 in all. With AVX2, the first 130 runs went from 38.4 to 35.7. | Kept |
| Loading all runs' values before the keys are unpacked | None: the wait only moved | Undone |
| Writing new states past the cache | None | Undone |
| [Fewer instructions](../experiments/packed_search/fewer_instructions.patch) for adding up codes and sizing columns | 0.09 in those functions, and none in all | Undone |
| Six layers in a sweep, or three with AVX2; two searches at once with AVX2 | 0.2 more; none; 0.9 more | Undone |
| [Searching in half precision](../experiments/packed_search/half_precision.patch) with AVX2, and again in full where a value and a key round alike | 2.29 to 1.87, plus 0.41 to convert the keys, or 0.98 with 7 foreseen | Undone |

## What is left

The profile is flat, and all that is large needs other bits, and so a conversion of stored states.

- **Rounds come in waves.** Steps differ only by the 16 runs of their warm-ups, so nearly all have a round within runs 98 to 113, 130 to 145, 178 to 193, and so on. No run pays for more than a sixteenth of the slabs,
  but a slow rank falls behind in a wave. Giving each step a growth of its own at first would level them.
- **Blocks of 16 runs** last until run 320, where a rank folds at 14 ns a value. A fifth of that is unpacking, packing and measuring counts. Longer blocks would raise the peak.
- **`scripts/bench accuracy --error 2` still peaks at 308 bytes,** with 8,192 cells, for a bar of 260. That is the worst 512 cells of the dam break's `alpha`. No other source passes 275.
- **`error = 0` folds at 435 ns a value,** for 486 before and 88 in 0.4.0. Every block ends with a round over all the values so far.
