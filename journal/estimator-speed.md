# The estimator's speed

> **Superseded in part.** [Frozen keys](frozen-keys.md) replaced the inner loop of 0.2.0, and kept its moves.

`build/bin/quorra-estimator-speed` times one thread over a whole study. Its defaults are what a rank
sees in `scripts/bench throughput`: 4,000 runs in batches of 120, on slabs of 3,920 cells. **The goal of
1.2 ns a value was not reached.** Every change below leaves the bits as they were.

Two machines appear here. On a busy Zen 5 (3 GHz, AVX-512) one binary varied by half, with whatever
shared its core. So the figures are from versions that ran *at the same time, pinned to the same core*,
which agree to about 2%; they fold a near-normal pool of values that is larger than the cache. Compare
within a row only. An idle Zen 3 (AVX2) ran the whole benchmark under `perf`.

## Where it stands

| ns a value, on the busy Zen 5 | Fold, after step 4 | Fold, now | Replay, after step 4 | Replay, now |
|---|---|---|---|---|
| `bracketed`, AVX-512 | 2.71 | 2.13 | 2.12 | 1.51 |
| `bracketed`, AVX2 | 4.26 | 3.27 | 3.28 | 2.24 |
| float64, AVX-512 | 4.92 | 4.02 | 3.52 | 2.53 |
| float64, AVX2 | 7.08 | 5.01 | 5.37 | 3.58 |
| `bracketed-wide`, AVX-512 | 6.57 | 5.37 | 6.07 | 3.91 |
| `bracketed-wide`, AVX2 | 9.89 | 7.64 | 8.66 | 5.64 |
| `compact`, scalar and now AVX-512 | 88 | 4.13 | 73 | 3.15 |
| The first 120 runs, AVX-512 | 17.2 | 13.3 | 14.5 | 12.0 |
| Batches of 1, the first 200 runs, AVX-512 | 23.4 | 23.6 | 27.7 | 31.8 |
| The same with AVX2 | 37.0 | 29.6 | 36.8 | 36.4 |

The last two rows replay each record alone, which recovery no longer does. In moments when the core was not
shared, the first row's fold was 1.3 to 1.4. Maps from `compact` are still read by scalar code.

## The bottleneck, as it moved

1. **Scalar code**: 280 ns a value, most of it the warm-up and the demand function.
2. **Designing for vectors** came before writing them. The warm-up stays sorted by minimum and maximum,
   and ends by taking every other value. A new extreme rearranges markers only if its gap is heavy. Demand
   is a table for each half-doubling of the run count. A marker's counts are one word.
3. **Highway kernels**, one series in each lane: 5.1 ns with AVX-512 and 7.5 with AVX2, in batches of 32.
4. **The inner loop** made 15 comparisons and 30 masked additions. A binary search, counting into 4-bit
   fields, brought the fold to 3.5 and 5.3.
5. **Moves** were then 40% of a fold in batches of 120: 41 for each tile, of 1.5 µs. Neighbours are never
   both young, so learning now takes the markers in pairs. Each gap is priced once, and only the three
   markers round the newcomer again. A series' own window is selected by halving, in 27 blends for a
   field where there were 68. Plain loads replaced the gathers, which took about 44 cycles each, and
   signs replaced comparisons: a Zen 5 makes 1.2 masks a cycle, but 4 sums. A move now takes 1.1 µs.
6. **Bookkeeping** was a third of a replay. Codes are spread 16 at a time, escapes are found 32 runs at
   a time, and replay counts up to the next one without looking. With 5: fold 2.67 to 2.05, replay 2.15 to 1.41.
7. **AVX2 had its own waste.** GCC 12 puts a comparison before every blend of integers, on the search's
   critical path. Blending them as floats, with cheaper codes and tallies: 3.36 to 3.11.
8. **Waiting for values** was a third of the inner loop in the real server on the Zen 3, and next to
   nothing in the kernel alone. See below.
9. **What is left** is moves (40%), the inner loop (35 to 45%), escapes, the warm-up and codes. Moves have
   no hot spot: about 7,000 instructions with AVX2, evenly slow. The inner loop alone, from the first-level
   cache, takes 15 cycles a row with AVX-512, which is 0.3 ns a value.

## Waiting for values

A batch is 120 streams. In the server each is a received frame, which started on a page, so a tile's 120
lines fell in one set of the first-level cache. In the kernel alone, aligning the streams to 4 KiB took the
fold from 2.10 to 2.42, and to 16 KiB, 2.56. Frames are now staggered by a line each, unless they are whole
disk blocks. The better prefetch helps the aligned ones too: 2.58 to 2.32.

| Prefetch, with aligned frames; the whole server on the Zen 3, one run each | Inner loop, CPU-s |
|---|---|
| Each run's line 2 tiles ahead, into L1 (two runs) | 48.2, 44.8 |
| 3 tiles ahead, into L2 | 48.1 |
| The next 8 tiles' lines, run by run, into L2 | 44.5 |
| The same for 16 tiles | 48.8 |
| **8 tiles into L2, and the next line into L1** | 38.9 |

With the last, the estimator's six largest functions took 81 CPU-seconds there, or 4.1 ns a value, of which
moves were 32. After step 4 it took 105. The staggering came later, and is not in these figures.

## Work that is avoided

- **Dry cells.** While a strip's series have had only one value, nothing is searched and nothing moves.
  On zeros, with AVX2: fold 2.11 to 0.62, replay 1.27 to 0.28.
- **Small records.** A batch of one run costs a pass over the state, 2 KiB in and 2 out for 16 values, and
  arithmetic hardly matters: about 20 ns a value when the state comes from memory. A fold cannot
  escape that, but a replay can: it now takes the records of about 128 runs through each tile together.
  For 1,024 one-run records of one slab, that is 1.5 ns a value in place of 7.7.

## What failed

- **Interleaving.** We had blamed latency. Two AVX2 vectors in every operation, a whole tile at once, spilled
  more than it overlapped: 3.53 against 3.10, or 3.32 with the best compiler options. In the inner loop alone,
  two rows at once gained 10% and four gained no more.
- **Other searches.** Three comparisons and then three, floats in place of keys, and signs in place of masks
  all took 14.3 to 15.5 cycles.
- **Compiler options** for scheduling, tuning and splitting structures: within 2%. Pricing in two loops, with
  fewer live values: 2% worse.

## Moving less often

Moves are the one large cost that the rules could shrink. `scripts/bench accuracy`, on all 256 dam-break series:

| A move for each growth of | Mean error | Worst cell | Mean bound | Worst bound | Adversarial mean | Wide mean |
|---|---|---|---|---|---|---|
| **1/8**, 41 moves | 0.196 | 3 | 3.78 | 8.72 | 20.7 | 0.118 |
| 1/6 | 0.194 | 2.5 | 3.80 | 8.08 | 21.4 | 0.122 |
| 1/5 | 0.196 | 2.78 | 3.81 | 8.3 | 21.1 | 0.122 |
| 1/5, seeds 1 and 2 | **0.212, 0.205** | 2.48, 1.88 | 3.81, 3.82 | 8.33, 8.43 | 21.1 | 0.120, 0.126 |

The first three rows are seed 0, where 1/5 looked free, and it would drop a third of the moves. On the other
seeds it misses the bar of 0.2. 1/6 saw only seed 0, and loses a little on three figures there. So 1/8 stays.

## Codes

Noise costs 0.554 bytes a value over 4,000 runs in random order, and 0.577 in biased order: 0.5 for
the codes, and the rest for the warm-up and escapes. On the spillway, two thirds of the rows of 16
codes are all zero, and 70% of the others span at most four gaps.

| Scheme, on a sample of the spillway's codes | Bytes a value |
|---|---|
| Plain | 0.5 |
| A mask of where the code changes, and the new codes | 0.156 |
| Each row's smallest code, and the excess in 0, 1, 2 or 4 bits | 0.149 |
| The same with 3 bits too | 0.143 |
| zlib, level 1 | 0.100 |

We frame rows in 0, 1, 2 or 4 bits, which is a few word operations. Each block of 64 rows chooses
from two of them whether to frame at all, so noise pays one byte a block, and dry blocks are that
one byte. The spillway comes to 0.136 bytes a value, escapes included.
