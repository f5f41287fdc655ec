# Converting a stored study to packed tiles

**The problem.** [Packed tiles](packed-tiles.md) replace the [stated error in slots](stated-error.md), which formats 7 and 8 stored. A marker means the same in both,
so a state can be converted without values. But the result depends on the run count at which that is done, and a record's codes fit only the state that
they were made for. So every copy of a shard must convert at one count, whoever is killed or away.

## Trying to break the tiles first

Only their author had tried them. [`hostile_test.cpp`](../tests/unit/estimator/packed/hostile_test.cpp) draws values by their bits: around both zeros, the denormals
and the largest numbers, in combs, and at every scale. It draws percentiles from 1e-300 to 99.99999999, errors from 0 to 25, up to 16 thresholds, and planned
counts from 1 to 4 million. A second copy runs on another instruction set, foresees runs that fail, has epochs undone, and is restarted.
**18,000 such studies broke neither the promise nor a bit.** They ran before the kernels were rewritten, and the test runs 200. Three costs did show.

| Found | Size | Outcome |
|---|---|---|
| A tail with no error kept every value. The tiles had dropped the rule that a gap too far from the end can never hold the answer. | 11 kB a series at 3,000 runs | Mended: under 1 kB. |
| [A sorted sweep](bugs/sorted-sweep-outgrows-the-plan.md) grows with the run count again. The slots' own test found it, once it ran on the tiles. | 6 kB a series at 30,000 runs | Open. |
| With `error = 0`, each value is a marker. | At 4,000 runs, 21 kB for 16, and 480 ns a value for 88, in one busy run | Accepted. A second estimator for it would be most of the old one. |

## The options

| Option | Verdict |
|---|---|
| A rank replays, converts and writes a checkpoint before it logs again | Not built. It adds a state to every copy's life, needs disk at the worst time, and backups hold no state to convert. |
| Convert the files before any node starts | Not built. A copy that is away is not converted, and copies stop at different epochs. |
| Never convert: a stored study keeps its slots | No: the slots' kernels would stay for good. |
| Convert at the first fold of the new release, and let the record's form say so | Built first. **We guessed that it needed no ledger.** |
| **The same, at the epoch that the ledger names** | Chosen. |

The guess fails for a late shard. Its primary has logged epoch *e* in slots, and its backup has only handoffs. The study is upgraded without the primary.
The backup folds *e* and converts before it. The primary returns with the same label for *e*, and would convert after it.

So the leader appends `Pack` before its first `Commit`, and a rank folds any earlier epoch in slots. Converting is part of folding the next, in memory. Packed records and
states begin with four bytes that no size in slots can be, so a replay needs no ledger. Nothing is rewritten, and so no kill can leave anything half done.
A finished study is never converted, and serves the same bits as before.

That needs code that *writes* records in slots, too. It is scalar, and it also lets the simulation make stored studies (`stays_slotted`).
Before the kernels were deleted, it gave their records and 28,000 of their states, byte for byte, in 800 random studies. A test keeps checksums from format 8's own build.

## What it costs

Until its next run, a stored study needs the memory that its release planned, and is replayed and read by scalar code.
In one run on normal data, with `error = 2`, replay took 94 ns a value, where the kernels took about 5.5, and a map 960 ns a cell, for about 260. Converting took 1.4 µs a series.
Old keys stay long: converted at run 2,000 of 4,000, a series peaked at 447 bytes and ended at 369. Ranks count that as overflow.

## A tester who had not written it

On real processes, studies that format 8 had stored went on to their ends within their error, and every copy gave the same maps. They were: one in a long warm-up (`error = 0.3`) with a host away
until after the conversion, one whose last run was acknowledged while a rank was paused, a finished one with float64, moments and a threshold that was then extended, 200 steps of 60 cells, and one
on format 8's least memory. All but the last had nodes killed while converting. Pinned epochs from before gave the same bits, or had expired with the leader.

The rewritten kernels kept the promise and their bits when the manifest was drawn from up to 48 waiting runs, in bundles and with moments, and to 16,383 and 140,000 runs. Those studies are now in `hostile_test.cpp`.
What did break was [the plan](stated-error-plan.md#what-a-tester-who-had-not-written-it-found).
