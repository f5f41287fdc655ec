# One log for all of a rank's shards

**The problem.** At Lockgate a rank holds 32 copies of shards, and each epoch appends 690 KB to the log of each, and syncs it. Such an append costs
about 0.2 ms of processor time and five wake-ups, nearly whatever its size. One append for all would pay that once. But it must never wait
for a late shard, nor stop another from being moved or truncated. The floor is one append for each rank and epoch, about 1 ms.

## The design

- **Three appends** (`SharedLog`, `SharedTail`) take all the records that are ready, made here or fetched, to files `shard-all-N.log`. Each waits for the rank's other
  folds, as the commit must anyway, but for 20 ms at most. Records keep their format, and each shard keeps its own index.
- **Each shard still has logs of its own.** They take records that are fetched late, those over 4 MiB, and all of them while the disk is short. So stored studies
  need no migration, and the least disk that the plan asks for is meant to stay as it is.
- **A file goes with its last holder** (`SharedFiles`). Until then, the bytes that no shard holds are **waste**.
- **Waste is bounded by what the shards' logs leave of the plan's room for them** (`study::mean_log`). Beyond that, new records go to the shards' own logs, and the file with the least share of
  held bytes is emptied: its records are copied to their shards' own logs, and synced, before it goes. So a record is copied at most once. A rank that is short of disk allows
  no waste. A file that a departing shard held is emptied too, once the study is at rest, or a restart would bring that shard back.
- **Damage costs the records that it touches,** and those are fetched from the other copy as before. The scan steps over a bad block 4 KiB at a time, where it used to give up 64 KiB.
  If a header cannot be read at a restart, anybody's record may lie there. So every shard holds that file, and tries it again, until [it is replaced](last-copies.md).
- **The name begins with `shard-`,** so the faults that choose files by that prefix strike the shared ones too.

## What one file gained

`paced --cells 24000 --concurrency 30 --windows 300 --window-s 40 --no-pin --no-sink`, with seeds 1 to 3. In each pair, `d185c6fc` ran with and without the patch, side by side,
on a very busy machine. Figures are for both ranks, over runs 300 to 340. Every study kept pace, and its answers were right.

| | A log for each shard | Shared |
|---|---|---|
| The threads that append, ms a run | 15.1, 16.8, 14.9 | 3.6, 3.7, 4.0 |
| Times that they were scheduled, a run | 384, 368, 347 | 54, 53, 54 |
| The background threads, ms a run | 6.0, 7.7, 6.7 | 7.2, 8.4, 8.2 |
| The ranks in all | 80.1, 90.8, 81.0 | 67.9, 75.2, 71.4 |
| **All servers** | **110.4, 122.9, 111.2** | **98.5, 107.0, 102.0** |
| The median acknowledgment, ms | 47, 57, 43 | 44, 44, 41 |
| `ack_p99_s`, in ms | 121, 183, 81 | 100, 115, 68 |
| **The shards' files at run 340, MB** | **1,555, 1,535, 1,549** | **2,641, 2,561, 2,487** |

The saving is paid by the append, and not by the byte. So expect the same milliseconds at the full share, which has 14 times the cells: about 5% there, and not these 8 to 13%. That was not measured.

**The disk is the price.** Checkpoints are staggered, so a shard's own log is half full on average, but a shared file stays until the last shard's turn.
One further pair allowed only a third as much waste. Its files took 1,888 MB against 2,479, and the servers' time was the same within the noise (118 and 119 ms). But its background threads took 0.7 ms
a run more over the whole study. That is paid by the byte, and might be 10 ms at the full share, which is the whole gain.

## Three files, by when their shards are due

With logs of up to R states, one file wastes R/2 for each copy. If the shards are sorted by how soon their checkpoints are due, and divided between G files, the waste is R/2G.
These options were reckoned, and only the last was built:

| Option | |
|---|---|
| Empty each file at half its life | Half of the log's bytes are read and written again. |
| Punch holes, a few for each append | The cheapest, but not every file system can, and `tar` would copy the holes. |
| Halve the logs | Twice the checkpoints. |
| Fixed groups of shards | Uneven shards drift apart, and four groups waste nearly as much as two sorted ones. |
| **Three files, sorted** | Two more appends, side by side, and no byte is copied. |

In one `paced` study of 32,000 cells, the files took 2,370 MB at run 640, which is 2.39 S for each copy. The plan allowed 2,860 MB. The table above has 2.1 S for a log for each shard, and 3.4 S for
one file, but at run 340. No file is larger than one shard's state, so emptying it needs no more room than a checkpoint does.

One pair at 24,000 cells ran beside `48a8698c`, on a very busy machine. Over runs 300 to 320, the threads that append (the ledger too) took 5.7 ms a run against 13.5, and the files
1,775 MB against 1,426. Three files have not been timed beside one.

## What was tried before

**Our wrong guess.** We first dismissed it unbuilt, at 2% of a rank, because that is what a profile gave to `fdatasync` and the writes. That left out
the threads' wake-ups, and opening each file again for direct I/O.

**On the disk alone.** `experiment-append-cost` logs 12 epochs in each way, and then frees the space. These are milliseconds of processor time for one rank's epoch, in three
rounds, on ext4 without a journal. The machine and its disk were busy, which shows in the last round.

| Design | ms an epoch |
|---|---|
| **A file for each shard,** on eight threads | 6.8, 7.1, 16.7 |
| The same, on two threads | 6.8, 6.3, 13.7 |
| The same, overwriting old files instead of growing new ones | 5.0, 4.4, 8.2 |
| One file, in one append, which would have to wait for the last shard | 1.0, 1.0, 1.0 |
| One file, in eight appends | 2.4, 4.7, 5.1 |
| The same, with each record freed by punching a hole | 3.6, 7.6, 7.3 |

A second probe tried smaller changes to the files that we have. For 16 appends, the median of 20 epochs was 3.5 ms. It was 2.9 with the direct descriptor kept open,
which takes more descriptors, and 2.6 with the space allocated ahead as well. One thread that wrote all 16 and then synced them took 2.5, but made the epoch
wait 11 ms instead of 8, and on a slow disk it would wait for 16 syncs in turn.

**Holes and hard links** ([the first prototype](../experiments/by_the_second/README.md)) gave each shard a link to the file, and punched out its records. In one trial, appends fell from 14.8 ms
a second to 4.2, and the ranks from 93.4 to 82.1. It wastes no disk. But NFS 3 cannot punch holes; a hole gives zeros to a reader that could have gone on with a removed file; and `cp -r` would copy each file 32 times.

**Counting a file's users, and no more,** was the second prototype. Appends fell from 17 ms a run to 4. Three seeds of 1,000 left a file on a rank without shards. One slow shard could hold
everybody's records without bound, and a file that could not be read at a restart was kept for good. Emptying files, and sweeping those without holders in one place, answer these.

## How it was tested

- With one file, 9,700 seeds passed, with the checker unchanged.
- New unit tests try every flipped bit, every bad block, and a crash at every step of a move. Two new planted bugs, a missing sync and a move that copies nothing, are caught by the seeds.
- **A wrong guess:** the first scenario for a slow shard passed with the bound on waste taken out, because its shards grew too much alike. The present one has a shard that is all zeros, and fails without the bound. With three files it had stopped doing so, until it compared the files with the plan.
- Two older helpers, both named `copies_on_disk`, counted copies by the files' names. They now read the shared logs too.

## Records before the checkpoint

After appends began to wait for fetched records too, the scenario that holds the files to the plan failed, at 2.532 states a copy against 2.511. A shard holds a file until all its records there are older than its checkpoint, and
those bytes counted neither as log nor as waste. They now come off the room for waste, and the unchanged scenario passes. We did not measure its margin over other seeds.

## What is left

- Time it beside its forerunners at the full share, on an idle machine, with `throughput` and `tail`. The 4 MiB and the 20 ms are guesses.
- Run it under the thread sanitizer: the simulation cannot race `move_out_of` with an append, a scrub or `destroy`.
- A restart with an unreadable header makes a leftover of every shard of the study, which is untried at 1,536 shards.
