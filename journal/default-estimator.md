# The default estimator, nearer its floor

**The problem.** In a rank at Lockgate's share, the default estimator took about 2 ns a value, against a floor that we had put at 0.5. A run
in a study's first hundred cost three to five times as much as a later one. No state, log or answer was to change by a bit.
**At equal batches we gained a sixth on normal values, and nearly a third on the spillway and on the first hundred runs. The floor was not reached.**

The machine was a busy Zen 5. Versions ran at the same time on one core, which makes them agree to about 2%, three times over. Compare only
within a table. Every version gave the same checksums of states and logs.

## Each change

CPU ns a value, as the median and the worst trial, from `quorra-estimator-speed --slabs 1 --copies 32 --ahead 10`. The spillway had 4 slabs,
8 copies and 2,000 runs. Each row adds to the one above.

| | Normal values | Their first 100 runs | The spillway |
|---|---|---|---|
| 0.4.0 | 1.75, 1.79 | 10.7, 11.1 | 1.91, 1.95 |
| Escapes are added up a vector at a time, without branches | 1.73, 1.77 | 9.8, 10.1 | |
| The warm-up is sorted once, by a network | 1.71, 1.74 | 9.2, 9.6 | 1.84, 1.84 |
| Similar codes are packed with wide vectors | 1.74, 1.79 | 9.1, 9.6 | 1.73, 1.73 |
| Prefetches are spread out, and escapes written by the strip | 1.47, 1.55 | 7.8, 8.1 | 1.45, 1.48 |
| A fold moves its codes, and lists no kept cells | 1.47, 1.56 | 7.4, 7.4 | |
| Dry strips are passed over whole | | | 1.35, 1.37 |

The leaner fold matters on small slabs: at 1,000 cells, two trials went from 2.94 and 3.27 to 2.78 and 3.02. The last row was timed without it.

Less memory then took back part of the gain. Here 0.4.0 has 20 runs ahead, and today's code 10 and a shorter backlog. The machine was busier.

| Median, worst | 0.4.0 | Now | First 100 runs, median | Log, bytes a value |
|---|---|---|---|---|
| Normal values | 2.39, 2.66 | 2.11, 2.34 | 15.6 to 10.4 | 0.564 |
| The spillway | 2.12, 2.24 | 1.46, 1.50 | 6.4 to 4.3 | 0.150 |
| float64 | 3.67, 3.72 | 3.37, 3.44 | 24.8 to 17.1 | 0.612 |
| With moments | 4.68, 5.51 | 4.22, 4.82 | 17.4 to 12.3 | 1.596 |
| AVX2 | 2.79, 3.28 | 2.44, 2.91 | 18.3 to 13.9 | 0.564 |

One whole rank at Lockgate's share, with one replica and [half the staging](rank-memory.md), took 400 ms for each of its first 40 runs, 258 for the next 30, and 77 at run 500.
0.4.0 took 726, 367 and 98. Those are single trials under different loads, and include other changes to the rank and its links.

## A Zen 5 drops prefetches

Profiles showed waits for lines that had been asked for 800 ns earlier. So we asked for some cold lines at once, waited 1.5 µs, and timed
dependent loads of them, in ns.

| Lines | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| Asked into the first cache | 40 | 60 | 100 | 960 | 1,820 |
| Into the second, as all our kernels did | 300 | 340 | 350 | 1,120 | 1,760 |

We take this to mean that requests are dropped when a queue is full. They now go to the first cache, a line or two with each row. A block's counts are
fetched from inside the tally's loop, which needs no memory itself.

## What is left

The fastest twentieth of timings of single calls, near run 2,000, which stands for a core that is not shared. One core reads 0.03 ns a byte.

| | Before | Now | Its bytes alone |
|---|---|---|---|
| Classifying 12 runs at once, ns a value | 0.38 | 0.33 | 0.29 |
| The same near run 60, where far more values escape | 1.22 | 0.75 | 0.29 |
| Adding up 64 runs, ns a series | 12.4 | 9.8 | 4.7 |
| The same with a round | 62 | 52 | 8.8 |

- **Classifying is bound by memory,** and so by the batch: 0.59 ns with 6 runs, 0.44 with 8, 0.34 with 12 and 0.28 with 21.
  [Memory](rank-memory.md#next) says how batches could grow.
- **The floor of 0.5 had too little for moves.** They alone take 0.3 ns a value over 4,000 runs, and most of the first hundred runs' time. Pricing runs near the
  processor's width. The later half of a move waits on divisions, and doing two tiles' in turn might save 0.05. Anything more would change the bits.
- **A sparse part is expanded before it is classified.** In a rank that folded the spillway, that was 15% of the fold. The classifier could read such parts as they are.
- **Moments read 8 bytes of range for each value.** Finding levels ahead, in the classifier's batches, would need each staged run's id.

## What lost

[The patches](../experiments/default_estimator/README.md) are kept.

- **Other searches.** We blamed the chain of four comparisons. Two to four rows in step gained 2%, and a search without masks nothing.
- **Shorter loops for the moments** gave 3.15 ns against 3.15.
- **Two lines of keys with each row,** keys 3 or 12 tiles ahead in place of 6, and fetching a slab's first strip gradually: no gain, or a loss.
- **Prefetching inside the copy of a run's codes,** or streaming stores: 0.069 ns a byte against 0.075, and 0.037 against 0.043.
- **Loading a batch of tags before packing them,** in case loads waited for the stores' addresses: no gain.
