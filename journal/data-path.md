# All but the estimator

This follows [throughput.md](throughput.md). The aim was to bring everything except the estimator to
2.4 ns a value, or 48 CPU-seconds of `scripts/bench throughput`. **We got from 4.3 ns to 3.2.**

## The idle machine was another machine

An idle machine gave worse figures than our busy one, and we put that down to waking idle cores. A
profile there showed a Zen 3 with AVX2, where ours is a Zen 5 with AVX-512. The estimator took 105 of
190 CPU-seconds there, against 60 of 129 here. Of the other 85, the kernel's copying of received bytes
took 20, which no design of ours avoids.

Records and checkpoints are only a fifth as large as the values, but each byte was handled six times:
copied out of the estimator, copied to aligned memory, sent, received, checked, and aligned again.

## What we kept

1. **Bundles go to the disk from where they lie.** Large ones are padded to whole blocks
   ([formats.md](../docs/internals/formats.md)), so neither the primary nor a backup copies them to write them.
   Files from before still read. Codes leave the estimator slab by slab, while they are in the cache.
2. **The pool cuts and joins.** It kept whole buffers by size, so the pages of the warm-up's large
   records were of no use to later frames. Peak memory fell by 4 to 12% on the four workloads below.
3. **A run is staged as its frames.** Each frame was cut into a counted slice for each shard, and the
   slices were copied for the fold: five million of them in a study.
4. **Passes rest twice as long,** up to 40 ms, now that the events between two folds skip the rest.

Before and after ran at the same time on the same 8 cores of a very busy machine, once each:

| Runs x cells x steps | Ranks' CPU-s | Peak GB | `ack_p99_s` | `disk_written_share` |
|---|---|---|---|---|
| 2,000 x 125,000 x 20 | 36.5, 33.1 | 5.49, 4.84 | 16.0, 12.3 | 0.200, 0.201 |
| The spillway, 1,500 x 125,000 x 20 | 22.9, 24.0 | 2.87, 2.55 | 5.4, 7.0 | 0.069, 0.069 |
| 2,000 x 8,000 x 40, 4 senders a run | 16.8, 15.9 | 0.68, 0.64 | 0.56, 0.41 | 0.214, 0.213 |
| 200 x 1,000,000 x 10 | 36.9, 39.3 | 4.96, 4.59 | 2.0, 1.5 | 0.390, 0.391 |
| The same again | 33.3, 32.7 | 5.05, 4.83 | | |

The fourth row's loss was in first touches of memory, whose price varies. In the repeat we counted
what was mapped: 5.1 GB before and 4.6 GB after.

## On the idle machine

Commits `7981696` and `1714333` ran in turn under `perf`, three times each. These are medians, in CPU-seconds.
The later commit also has a faster estimator, and solvers that lend their values, which is probably why receiving fell.

| | Before | After |
|---|---|---|
| The whole server | 193 (186-202) | 151 (150-153) |
| All but the estimator | 86 (82-90) | 65 (64-65) |
| - loops, copying what they receive | 20.3 | 15.8 |
| - loops, the rest of the kernel's work | 21.1 | 20.0 |
| - loops, their own code | 9.5 | 6.4 |
| - appending to logs | 10.0 | 4.9 |
| - checkpoints and scrubbing | 5.8 | 3.4 |
| - compute threads, copying codes and in the kernel | 6.6 | 4.2 |
| - coordinators and etcd | 6.9 | 5.4 |
| `server_peak_bytes`, GB | 9.8 | 8.6 |
| `ack_p99_s` | 3.4 (3.2-3.4) | 2.8 (2.8-3.3) |
| `disk_written_share` | 0.191 | 0.191 |
| `disk_peak_share` | 0.0293-0.0306 | 0.0292-0.0299 |

Over half of what is left is the kernel's time in the loops. Beyond the two copies, no function there has 2 s.

## What failed

- **Huge pages for staged frames.** We expected fewer TLB misses in the fold and in `recvmsg`. On the
  idle machine neither moved: 54 against 54 s in the estimator's main loop, and 20 against 20 to 22 in the copy.
  Faults cost 2 s less once the machine was warm, and 6 s more in its first run. On our own machine they
  cost 19 s instead of 6. Its kernel hands free huge pages back to the host, which probably makes every one a new one.
- **Fewer wake-ups.** A busy loop was allowed only 1,000 a second. `epoll_wait` went from 1.0 s to 0.7
  and 1.0. It was never the cost.
- **Fewer log files.** A file was left to grow until a checkpoint was near, which might have saved half of the 3 s
  spent on creating and removing them. But with slow checkpoints the simulated disks peaked 14% higher,
  and the scenario that bounds them failed. Ending the long file a record earlier did not mend it.

## Not tried

Ranks could lend records to the kernel, as solvers lend their values, and save a copy of about 3 s.
They would have to keep each buffer until the backup had read it.
