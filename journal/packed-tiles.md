# A stated error in packed tiles

> **Superseded in part.** [Faster packed tiles](faster-packed-tiles.md) has the later kernels and figures.

**The problem.** With `error = 2`, a series took 482 bytes at the end and 578 at its peak, so Lockgate needed 1.74 TB. The aim was a third of
the memory at three times the speed, with the same promise.

**Where it stood.** The first [`src/estimator/packed`](../src/estimator/packed) took 187 and 278 bytes. **It was 1.3 to 1.5 times as fast, not three.**
This page is about that version.

## The design

The markers and [the proof](../docs/reference/accuracy.md#why-it-holds) are those of [the stated error](stated-error.md). A prototype found these four ideas,
and fitted the constants of `tuning.h`. Its sizes are for normal data in a cluster's order, at the end and at the peak.

1. **Counts are differences,** in as many bits as their row of 16 series needs. The guessed rank is gone. That gave 387 and 423 bytes.
2. **A key need not be a sample.** An escape or a Robbins-Monro step goes to the nearby key that ends in the most zeros, which is stored as a step
   of one byte. Any other key takes five. That gave 200 and 249, the largest gain.
3. **There are no slots.** A round is one greedy pass of drops, and one of splits. Without the splits, the median's error doubled.
4. **Runs come in blocks,** within which keys and each gap's room are fixed.

It also tried, and dropped, steps of two bytes (38 bytes more), two bits of guessed rank (7 more, for the same error), and limits that use the planned count
(141 bytes at the end, but the same peak, and an extension breaks them).

**A constant series is asleep.** It takes no part in a tile and has no code. The others of each 256 cells fill tiles in order, and are dealt out again when one
wakes. So dry cells are cheap however they are scattered. The warm-up needs no code of its own: every series sleeps at 0, and every other value escapes.

## Epochs of one run

The prototype folded 16 runs at once, in the manifest's order. A rank gets them one at a time, and knows only roughly which will finish next. Whether a
value finds its gap full depends on the runs before it.

| Option | Verdict |
|---|---|
| Wait for 16 runs before coding any | No: each run must be logged before it is acknowledged, so the log would hold values. |
| Let a gap count only if it has room for a whole block, so that order cannot matter | Not built. The gaps at p1 have a limit of 4 at run 500, so their values would all be logged. |
| A byte of room for each gap, and follow the tight ones, as `stated` does | Not built again. It takes 121 bytes a series there. |
| **Count all foreseen runs against the room, and remember only the gaps that could not take them all** | Chosen. |

Such a gap is *contested*. Each foreseen run gets a draft record, with its values in contested gaps. When a run's turn comes, each of those takes a unit of room
or escapes, without a look at any tile. A run that was not foreseen starts a new pass, which voids the drafts. No guess decides a bit, so the records are a function of
the manifest too. The state changes only at a block's end. Readers and checkpoints take it with the block's records, so an answer can be read after every run.

**Blocks of 16 were too short.** Unpacking, packing, copying and working out the room took over half of the time. A state is largest near run 260,
and 50 bytes smaller after run 1,000. So blocks now grow with the run count, up to 64, and their longer backlog comes when there is space for it. A block then
needs several passes. So room is either at most 14 or enough for any block, and the first pass keeps it in four bits a gap for the others.

| Blocks, with room in four bits | ns a value | Peak bytes, in random and cluster order |
|---|---|---|
| Always 16 | 14.4 | 257, 271 |
| A twentieth of the runs so far, from 16 to 64 | 10.8 | 257, 271 |
| **A sixteenth** | 10.4, in a later run | 267, 276 |
| A twelfth | 10.5 | 275, 279 |

Those are single runs, side by side, on 512 series of each family, or 2,048 for a sixteenth. A twenty-fourth, with early rounds at 10 escapes and not 14, peaked at 262 and 268 on the
data below. But a rank held no less, since its peak is in the drafts just after the warm-up, and most cases took about a tenth longer beside `stated`. So we undid it.

## Measurements

`error = 2` and 4,000 runs. Entries are `stated` / **`packed`**, for the worst of 14 families and the three dam-break fields, from
`quorra-stated-error-trial --packed --cells 3584 --seed 11 --failed 20`. No series was outside its error. The new peaks include the codes of the
unfinished block, which are 20 to 64 bytes. The old ones leave out their backlog.

| Order | Bytes at the end | At the peak | Log, bytes a value | Mean error | Worst error |
|---|---|---|---|---|---|
| Random | 482 / **182** | 526 / **269** | 1.05 / **1.15** | 0.15 / **0.21** | 1.2 / **1.6** |
| A cluster's | 482 / **188** | 577 / **278** | 1.09 / **1.21** | 0.19 / **0.27** | 1.6 / **1.8** |
| Starved | 508 / **198** | 802 / **495** | 1.15 / **1.22** | 0.25 / **0.34** | 1.8 / **1.9** |
| A tail's fifth retried | 569 / **238** | 802 / **477** | 1.31 / **1.39** | 0.27 / **0.39** | 1.3 / **1.8** |
| The middle fifth retried | 650 / **247** | 967 / **426** | 1.32 / **1.37** | 0.40 / **0.76** | 1.4 / **2.0** |
| Sorted | 482 / **258** | 966 / **655** | 4.5 / **5.0** | 0.15 / **0.26** | 0.7 / **1.4** |
| Closing in | 930 / **753** | 1,429 / **1,059** | 4.5 / **5.6** | 0.96 / **1.21** | 1.9 / **2.0** |

Times are CPU time on a Zen 5 at a load average of 100 to 200, from `quorra-estimator-speed --error 2 --slabs 2 --copies 8`, with and without `--packed`,
side by side. Every epoch has one run, and 23 more are foreseen. Ranges are of three runs, and other figures of one. Differences under a tenth are noise.
*Held* is the peak of the states, backlogs and drafts, but not of either kind's room.

| | Fold, ns a value | Replay | A map, ns a cell | Bytes at the end | Held |
|---|---|---|---|---|---|
| AVX-512 | 14.2-14.4 / **9.5-11.0** | 5.3-5.6 / **4.0-4.5** | 256-269 / **126-165** | 486 / **183** | 552 / **332** |
| AVX2 | 17.2-20.6 / **13.5-14.6** | 7.1-8.3 / **6.0-7.0** | 298-397 / **203-207** | the same | the same |
| Runs overtake two others (`--disorder 2`) | 14.1-15.3 / **10.0-10.5** | | | the same | the same |
| 7 foreseen | 15.7 / **11.3** | | | the same | 539 / **256** |
| None foreseen | 31 / **40** | | | the same | 533 / **232** |
| float64 | 17.0 / **14.6** | 6.2 / **6.8** | 387 / **246** | 728 / **211** | 808 / **479** |
| The spillway | 7.6 / **4.4** | 3.1 / **1.9** | 174 / **76** | 244 / **77** | 266 / **137** |
| Each cell dry in most runs | 9.5 / **4.7** | 5.2 / **1.7** | 383 / **68** | 486 / **72** | 528 / **139** |
| A scattered fifth is wet | 7.4 / **3.6** | 3.2 / **1.0** | 229 / **206** | 107 / **44** | 163 / **71** |

**Foresee about seven runs.** Sixteen more gain 1 ns, and cost 76 bytes here and 64 of staging. At Lockgate a nanosecond is a core and a byte is a gigabyte, and
a machine has about 4 GB for each core. With none foreseen it is slower than `stated`, since each pass counts the block's records again.

**It does not replace `bracketed`,** which took 1.4 to 1.7 ns. `error = 4` matches its memory at the end, with 133 bytes, but even `error = 6` takes 5.0 to 5.5 ns.

## How it was checked

`tests/unit/estimator/packed` judges answers and markers against the sorted values, and compares the tiles with the scalar definition, and every instruction set with the others.
Six planted faults each failed it: a rank too much in the room or in the limit, a contest that never uses up its room, no threshold markers, no check of a record, and limits in a
study that keeps every value. With the constants that we undid, 4,200 random studies found no fault. The tests of bits, damage and conversion pass under the address and undefined-behaviour
sanitizers, without the check of alignment.

## Where the time goes

The floor, for searching, counting and logging in cache, is 0.9 ns. The prototype's bare loop took 7.8 ns beside our 10.5. The profile is flat. Roughly, in ns a value:

| Rounds | Counting, at each pass and at the block's end | Unpacking and packing | Room and contests | Searching | Loading values, copies and records |
|---|---|---|---|---|---|
| 2.0 | 1.5 | 2.0 | 1.0 | 1.0 | 2.5 |

The first 500 runs take 25 ns a value, which is three tenths of the study's time: most rounds fall there, blocks are short, and many values escape.

| Tried | Result |
|---|---|
| Inserting three layers of escapes in one sweep, with ties joined first | That part went from 5.8% of the time to 2.7%. Kept. |
| Each search of a map begins where the last did, and bounds are worked out in vectors | A map went from about 215 ns to 140. Kept. |
| No early rounds at all, or one at 22 or 40 escapes | No change in time. **We had guessed that they were most of the rounds' cost.** |
| Rounds at growths of 45%, or of 25% | 45% gained no time, and cost 15 to 22 bytes at the peak. 25% saved nothing there. |
| Spreading the prefetches among the searches | No change. Undone. |
