# The estimator's speed

`build/bin/quorra-estimator-speed` times one thread over a whole study: 4,000 runs of new normal
values in batches of 32, with more state than the cache holds. All figures are from a 2.6 GHz
AVX-512 machine that was up to five times oversubscribed, where the same binary varied from 3.5 to
5.9 ns a value. Read them as ratios. The goal of 1 ns was not reached.

## The bottleneck, as it moved

1. **Scalar code**: 280 ns a value in the first whole studies, most of it the warm-up and the demand
   function.
2. **Designing for vectors** came before writing them. The warm-up stays sorted by a chain of
   minimum and maximum, and ends by taking every other value, where the prototype dropped markers
   one at a time. A new extreme rearranges markers only if its gap is heavy. A move prices one gap's
   splits, not all, and comes half as often. Demand is a table for each half-doubling of the run
   count. A marker's counts are one word, so counting is one addition. Moves are staggered over 16
   phases; the end of the warm-up is now too cheap to need it.
3. **Highway kernels**, one series in each lane: 5.1 ns with AVX-512, 7.5 with AVX2. They matched
   the scalar bits on the first run.
4. **The inner loop** made 15 comparisons and 30 masked additions, and spilled registers. A binary
   search with 4 comparisons, counting into 4-bit fields of two registers, cut its share of the
   profile from 25% to 19%, and replay's from 11.5% to 9%.
5. **What is left** of a fold, by profile: waiting for memory 30%, the inner loop 30%, moves 25%,
   escapes 9%, codes 5%. A move takes about 1.8 µs a tile, in gathers and long chains of dependent
   operations.

In the end, one after another: fold 3.5 ns and replay 2.9; with AVX2, 5.3 and 4.3; in float64, 6.9
and 5.1; `bracketed-wide`, 7.9 and 7.6. `compact` is scalar: 81 and 68, down from 155 and 140 once
its bit fields were unpacked for a whole batch.

With one run in each batch, the pass over the state dominates, at about 40 ns a value in the first
400 runs. A map of five percentiles costs 90 to 170 ns a cell.

| Memory variant, three alternating runs each, 1,200 runs | Batches of 32, ns | Batches of 1 (64 runs), ns |
|---|---|---|
| Values prefetched 4 tiles ahead into L2 | 6.3, 6.7, 6.2 | 40, 47, 44 |
| In bursts of 8 lines for each run | 5.8, 6.4, 5.8 | 31, 45, 53 |
| **2 tiles ahead into L1** (kept: as good, and simpler) | 5.5, 6.2, 6.3 | 35, 39, 37 |
| As the first, with ordinary stores for the new state | 6.1, 6.5, 7.1 | 41, 51, 48 |

A wrong guess: counting operations predicted 1 ns. The code is bound by latency, not throughput, so
the next things to try are interleaving two tiles, and holding the demand table in registers.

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
