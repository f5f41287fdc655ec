# Many steps and fields

**The problem.** A river model has few cells, and many steps and fields. With the same 1.28 million series, 1,000 steps of 20 fields cost the
ranks 4 to 6 times as much as 50 steps of one, and the solver 11 to 13 times. The bar is 2. The ranks' ratio had been 7 to 16 in 0.4.0,
before the links had records of their own.

**[Bundles](#bundles) take the ranks to 1.0 to 1.4,** for every estimator.

`scripts/bench many-steps` times runs 80 to 120 of four shapes, on four ranks, and checks the answers. The figures here are ns a value, as the
median and range of three runs. Variants ran side by side, on a machine with AVX-512 whose load average was 90 to 240 on 32 cores. A rank's figure
varies by a fifth there: the second and third rows below have the same ranks.

| Cells x steps x fields | 25,600 x 50 x 1 | 2,560 x 500 x 1 | 256 x 5,000 x 1 | 64 x 1,000 x 20 |
|---|---|---|---|---|
| Cells in a slab | 400 | 48 | 16 | 16 |
| **Ranks,** before | 37 (32-46) | 68 (56-85) | 144 (141-146) | 196 (176-197) |
| Shared frames | 34 (33-39) | 63 (53-64) | 131 (130-161) | 131 (129-154) |
| And no x87 state | 34 (33-36) | 61 (55-74) | 121 (117-146) | 153 (134-162) |
| **Solver,** before | 8.3 (7.0-8.8) | 10.2 (9.4-12.5) | 30 (29-31) | 91 (89-103) |
| Shared frames | 8.2 (7.8-8.6) | 7.9 (7.2-9.3) | 13.3 (12.6-15.0) | 27 (26-28) |
| And no x87 state | 7.3 (7.2-7.9) | 10.5 (7.5-10.8) | 11.0 (10.2-12.7) | 23 (23-25) |

## What we changed

**Small slabs share a frame.** We had guessed at wake-ups and system calls, but the outbox and the link already gathered those. What was
left was the frame itself: its head, its allocations and its place in a queue, about 1 µs at each end. Slabs of under 8 KiB that are ready together
are now copied into one frame of about 128 KiB at most. None waits for another, so a run's end is not delayed. Each slab starts at a multiple of 8 bytes,
since floats and doubles may alternate and are folded where they lie. We did not tune the two sizes.

**A send swaps only the vector unit's modes.** `fegetenv` and `fesetenv` also swap the x87 unit's, which the library never uses. That took about 0.25 µs a send.

**The meter was wrong.** The synthetic host charged the library for writing the host's own record of every send, and for one reading of the thread's
clock, which is a system call. That was about 20 ns a value in the last shape. Every row above has the corrected host. It still charges two readings of the wall clock.

## What is paid for what

**In the last shape, before bundles,** a rank pays about 1.5 µs for each run of each slab, beyond its arithmetic. Three quarters of its time is in the fold, and over a third
in the C library, nearly all of that the heap. A slab of one tile has its own state, backlog, foresight, scratch vectors and row in the record. No one of them stands out.

**In `paced`,** shortened to 96,000 cells and 60 runs in flight, both ranks took 121 ms a run at run 300. These shares are from one profile of 20 s,
sorted by hand. They leave out a sixth that we did not place.

| Paid for each | What | Share |
|---|---|---|
| Value | Classifying, rounds and adding up | 27% |
| | Receiving, copying and the cipher | 10% |
| Slab, in each epoch | The fold's bookkeeping and heap, and freeing former states | 11% |
| Shard, in each epoch | Synced appends | 11% |
| Shard or sender, in each pass of the loop | All the rank's own code on the loop, 8%, and its heap | 12% |
| Wake-up of the loop | The kernel's switch | 9% |
| Second | Background work. Idle ranks took 9 ms a second in all | 4% |

So **[visiting only the shards and senders that changed](lulls.md) can gain an eighth at most.** Few of those samples are the senders'. An epoch
changes every shard anyway, so what can go is the repeated passes within one. The dearest questions were `ShardStore::truncate` and `ShardStore::checkpoint`, at 0.8% each.

## Bundles

A **bundle** is several small slabs of one shard, folded and stored as one. Each is a **layer** of it. States, records and checkpoints are by bundle.
Frames, staging, handoffs and questions are still by slab, so solvers and the HTTP service know nothing of it. The fold copies a run's parts side by side.

**The first prototype joined consecutive steps,** up to 1,024 cells, and took the ranks' ratio from 4.1-4.6 to 1.0-1.1. It is `experiments/many_steps/bundles.patch` in commit `c6ab6ab4`. But a slab's rounds fall
by its step, and a bundle can have only one series of rounds. So estimates would have changed, and with the width. Either they would have depended on the number of ranks, or the width could not have
followed the shards' size. Fewer phases would also have doubled more of the state at once. And it did nothing for many fields of few steps.

**We join the steps whose rounds fall together anyway.** The phases repeat after 128 steps, or 16 with a stated error. So steps 3, 131 and 259 can share a bundle, and no percentile changes by a bit.
That alone would give 1,000 steps only eight layers. But fields of one place, precision and options have the same estimator, so they share bundles too. We had dismissed that, since fields *may* differ.
The scalar reference and the accuracy trials needed no change, and the sample of kept series is the same series. Only the moments' sums, whose cycle is 24 steps, now settle at the times of the bundle's phase.

A study's identity records both numbers, the phases and the width. A stored study has neither, and keeps one slab in each bundle, so none of its files is rewritten, and it gains nothing.

These are ns a value on the ranks, side by side at a load average of 10 to 100. The default estimator ran three times, and the others once.

| | 25,600 x 50 x 1 | 2,560 x 500 x 1 | 256 x 5,000 x 1 | 64 x 1,000 x 20 | 64 x 100 x 200 | Ratio |
|---|---|---|---|---|---|---|
| Without bundles | 40 (35-44) | 82 (77-90) | 160 (144-169) | 136 (118-151) | 128 (119-145) | 3.8-4.1 |
| **With bundles** | 43 (37-43) | 46 (45-54) | 38 (37-43) | 34 (32-39) | 32 (28-32) | **1.0-1.3** |
| `--error 2`, before packed tiles: without, with | 141, 141 | 274, 153 | | 503, 169 | | 3.6, **1.2** |
| `--error 2`, with packed tiles and bundles | 78 | 89 | | 92 | | **1.2** |
| `--moments` | 52, 52 | 150, 67 | | 242, 46 | | 4.7, **1.3** |
| `--estimator compact` | 40, 39 | 108, 56 | | 170, 37 | | 4.3, **1.4** |

The worst shape is now one field of a few hundred steps, whose bundles have only four layers. In the fourth shape a rank's memory fell from 329 to 202 MB, or from 769 to 490 with a stated error.

### Reads

A read asks each bundle once, for all the steps that it wants of it. The prototype asked once for each step, which made one cell's history three times as dear as before.
These are ms of the ranks' time for each question, after 200 runs, in one trial.

| Without, with | One step | 20 steps | One cell, all steps | The whole field | A gauge | Accuracy |
|---|---|---|---|---|---|---|
| 25,600 x 50 x 1 | 8.2, 8.3 | 76, 81 | 2.4, 2.3 | 196, 194 | 2.1, 2.9 | 191, 199 |
| 256 x 5,000 x 1 | 3.0, 2.8 | **4.5, 7.4** | 38, 16 | 530, 261 | 31, 17 | 663, 358 |
| 64 x 1,000 x 20 | 2.2, 2.3 | **2.3, 3.5** | 8.4, 5.1 | 35, 20 | 7.2, 5.5 | 802, 581 |

**A few dozen consecutive steps are dearer,** by 10 to 15 µs for each step and shard. Each is in another bundle, and the reader adds up the backlog of all that bundle's cells.
That is why a bundle has at most 512 cells, and not the prototype's 1,024. We measured no other width. A reader that added up single tiles would remove the cost.

### What went wrong

- We first counted a bundle's overflowed series at its first layer, since only sums are shown. But those sums are by field, and a bundle has several. They are now counted by layer.
- That count then read the sizes of series that were still warming up, and had none, so `/v1/accuracy` killed the ranks. The unit test and 2,000 simulated studies had passed.
  [The test on real processes](../tests/system/test_many_steps.py) found it.

*Fewer shards* would have needed no new format. But the fourth shape already has one for each rank, and a failed rank's work would be spread less well.

## The solver

A send of 64 cells took 1.5 µs, and the bar allows about 1. Bundles on the ranks change nothing here. [The library's own changes](library-speed.md) took the ratio from 3 to about 2, and that page says what is left.

Two calls of `getpid` told a forked child. [Remembering the answer](../experiments/many_steps/README.md) took the last shape from 25.6 (24.4-27.1) to 19.3 (18.4-21.0), and the ratio from 3.1 to 2.3.
We left it out, since a child of `_Fork` or a bare `clone` would then act on its parent's attempt. The library now keeps the answer in a page that the kernel wipes in every child.
