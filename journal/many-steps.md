# Many steps and fields

**The problem.** A river model has few cells, and many steps and fields. With the same 1.28 million series, 1,000 steps of 20 fields cost the
ranks 4 to 6 times as much as 50 steps of one, and the solver 11 to 13 times. The bar is 2. The ranks' ratio had been 7 to 16 in 0.4.0,
before the links had records of their own. **The bar is still missed, at about 4 and 3.** A prototype, [bundles](#bundles), takes the ranks to 1.1.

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

**In the last shape,** a rank pays about 1.5 µs for each run of each slab, beyond its arithmetic. Three quarters of its time is in the fold, and over a third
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

So **visiting only the shards and senders that changed can gain an eighth at most, and we did not build it.** Few of those samples are the senders'. An epoch
changes every shard anyway, so what can go is the repeated passes within one. The dearest questions were `ShardStore::truncate` and `ShardStore::checkpoint`, at 0.8% each.

## Bundles

A **bundle** is several consecutive steps of one field in one shard, folded and stored as one slab. The estimator needs no change: it is shown a
second layout, `Layout::bundled()`, in which those steps lie side by side as if they were more cells. States, records, checkpoints and replay use that layout.
Frames, staging, handoffs and questions keep the first, so solvers and the HTTP service know nothing of it. The fold copies a run's parts together, and a
read moves its question to the step's cells. [The patch](../experiments/many_steps/README.md) does this for bundles of up to 1,024 cells. We tried no other width.

| Ranks, with the same program | 25,600 x 50 x 1 | 2,560 x 500 x 1 | 256 x 5,000 x 1 | 64 x 1,000 x 20 | Ratio |
|---|---|---|---|---|---|
| Without bundles | 32 (31-33) | 65 (58-66) | 134 (131-148) | 126 (116-133) | 4.1-4.6 |
| **With bundles** | 30 (29-35) | 30 (27-32) | 26 (25-28) | 25 (21-26) | **1.0-1.1** |
| `--error 2`, once: without, with | 127, 109 | | | 552, 135 | 4.4, **1.2** |
| `--moments`, once: without, with | 42, 40 | | | 241, 35 | 5.8, **0.9** |

In the last shape a rank's memory fell from 310 to 177 MB, or from 791 to 452 with a stated error. The answers had the scalar estimator's bits and held the exact percentiles,
also after every server was killed and restarted. **Reads are dearer.** With 256 cells, one step's map took 9.6 ms for 5.4, and one cell at all 5,000 steps 17 for 5.7, in one trial. The patch
asks the bundle once for each step, where once for all would do. It has not been through the simulation, whose checker does not know bundles.

We chose this over two others, which we did not build:

- *Fewer shards* need no new format. But the last shape already has one for each rank, and a failed rank's work would be spread less well.
- *Bundles across fields* would serve many fields of few steps. But fields differ in precision, place and options, and each has its own estimator.

### To finish it

1. **Store the width.** Give `Field` a `steps_in_bundle`, set in `Layout::cut`. A stored study gets 1, for good, and then `bundled()` changes nothing, so none of its files is rewritten.
   It cannot be converted: a slab's rounds fall by its step (`phase_of`), and a bundle has one phase for all its steps. So **estimates change, though no guarantee does.**
2. **Decide what the width depends on.** In the patch it follows the shards' size, so the bits would depend on the number of ranks, as they never have. Take it from the place's cells and the field's steps alone,
   and tell the scalar reference. Keep enough bundles in a shard that their rounds still fall apart, or more of the state doubles at once: `EpochCap` and `sizing/memory.cpp` must use the bundled layout.
3. **Name series by their true cell and step.** `KeptCells` must repeat each gauge for every step of a bundle, and must not sample the padding. The patch pads the last shard and the
   last bundle with zeros. It is simplest to give `estimator::Slab` a count of steps and a pitch, and to do the moving of questions there.
4. **Answer the other questions:** accuracy, confidence and kept series, which the patch refuses. Ask a bundle once for all the steps that are wanted of it.
5. **Kept values** are still cut by `ShardArithmetic::layout()` in `live_shard.cpp` and `shard.cpp`. They need `as_sent()`, with their rows after the bundles' in a record's table.
6. Let the simulation draw a width, and run `accuracy` with shared phases. In one trial of 110 runs the mean error was 0.85 points against 0.84, but the worst was 14.5 against 9.1.

With bundles the profile is the estimator's again. Copying, `StagedRun::receive` and `StagedRun::part` are an eighth, so staging needs no bundles of its own yet.

## What is left in the solver

A send of 64 cells takes 1.5 µs, and the bar allows about 1. Converting, copying and encrypting its 256 bytes should take about 0.15, by our estimate. Bundles on the ranks change nothing here.

- **Two calls of `getpid`** tell a forked child. [Remembering the answer](../experiments/many_steps/README.md) took the last shape from 25.6 (24.4-27.1) to 19.3 (18.4-21.0), and the ratio from 3.1 to 2.3.
  We left it out, since a child of `_Fork` or a bare `clone` would then act on its parent's attempt. A page with `MADV_WIPEONFORK` would be as quick and miss none, but needs Linux 4.14.
- **The sending thread** still keeps, measures and frees each slab by itself. It could keep the outbox's batches whole, which lie in one buffer already.
- A send also takes three locks, reads the clock twice, and looks for its field's name in a list.

Under MPI each send is also a reduction and an exchange, which this benchmark does not time.
