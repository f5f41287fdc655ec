# One log for all of a rank's shards

**It is built and tested, but not yet applied:** [`shared_log.patch`](../experiments/shared_log/shared_log.patch), for commit `ec66b72e`.
It saves 9 to 16 ms a run, and takes 1.6 to 1.7 times the disk where there is disk to spare. It changes the path that must never lose a run, and nobody but its
author has tried to break it. [What is left](#what-is-left-before-it-is-applied) is at the end.

**The problem.** At Lockgate a rank holds 32 copies of shards, and each epoch appends 690 KB to the log of each, and syncs it. Such an append costs
about 0.2 ms of processor time and five wake-ups, nearly whatever its size. One append for all would pay that once. But it must never wait
for a late shard, nor stop another from being moved or truncated. The floor is one append for each rank and epoch, about 1 ms.

## The design

- **One append** (`SharedLog`, `SharedTail`) takes all the records that are ready, made here or fetched, to `shard-all-N.log`. It waits for the rank's other
  folds, as the commit must anyway, but for 20 ms at most. Records keep their format, and each shard keeps its own index.
- **Each shard still has logs of its own.** They take records that are fetched late, those over 4 MiB, and all of them while the disk is short. So stored studies
  need no migration, and the least disk that the plan asks for is meant to stay as it is.
- **A file goes with its last holder** (`SharedFiles`). Until then, the bytes that no shard holds are **waste**.
- **Waste is bounded by the room that the shards' logs have yet to use.** Beyond that, new records go to the shards' own logs, and the file with the least share of
  held bytes is emptied: its records are copied to their shards' own logs, and synced, before it goes. So a record is copied at most once. A rank that is short of disk allows
  no waste. A file that a departing shard held is emptied too, or a restart would bring that shard back.
- **Damage costs the records that it touches,** and those are fetched from the other copy as before. The scan steps over a bad block 4 KiB at a time, where it used to give up 64 KiB.
  If a header cannot be read at a restart, anybody's record may lie there. So every shard holds that file, and tries it again, until it has a later checkpoint.
- **The name begins with `shard-`,** so the faults that choose files by that prefix strike the shared ones too.

## What it gains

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
a run more over the whole study. That is paid by the byte, and might be 10 ms at the full share, which is the whole gain. So the patch allows all the waste.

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

- 9,700 seeds passed, with the checker unchanged: 5,400 plain, and the rest with `--restless`, `--keep-values`, `--edits`, `--hosts` or `--wide`. So did the scenarios, but for two that are skipped. These ran on slightly earlier commits than the patch's; on its own, only 60 seeds and the store's and the new tests did.
- New unit tests try every flipped bit, every bad block, and a crash at every step of a move. Two new planted bugs, a missing sync and a move that copies nothing, are caught by the seeds.
- **A wrong guess:** the first scenario for a slow shard passed with the bound on waste taken out, because its shards grew too much alike. The present one has a shard that is all zeros, and fails without the bound.
- With real processes, these passed: 14 of the 15 stored studies, `test_changing_replicas.py`, five cases of `test_damaged_files.py`, and seven of `test_short_disks.py`. The other stored study,
  `format-7/compact-stopped`, could not start, because another copy of it was running on the machine. Later it opened and served the same maps, but new runs sent nothing, and it timed out. The client library was then older than the server, which may be why. **Run it again on one clean build.**
- Two older helpers, both named `copies_on_disk`, counted copies by the files' names. They now read the shared logs too.

## What is left before it is applied

1. **Raise the format,** and freeze stored studies that have shared logs. The patch does neither. Code without it ignores those files, and would take the rank for one that has lost its records.
2. **Have someone else break it,** and check the two changed helpers. Run all of `scripts/test`, the audit, and the thread sanitizer: the simulation has one thread, so it cannot race `move_out_of` with an append, a scrub or `destroy`.
3. **Try a quota that runs out while there is much waste.** A quota gives no warning, and emptying a file takes room before it gives any. Then a file goes only once all its shards have checkpoints, where one used to be enough.
4. **Decide on the disk.** The plan, and what it tells users, still assume 2.1 S for each copy, and a rank with room may now take about 4 S, by reckoning. On a shared file system that is others' room. The room for new copies does not count waste as free.
5. **Time it at the full share, on an idle machine,** and time `throughput` and `tail`, which were not run. One thread now checks and writes what eight did, and the 4 MiB and the 20 ms are guesses.
6. **Small things.** A rank counts a shared file's descriptor once for each shard, and so admits fewer senders than it could. A shard that had already let go of a file when it left may come back at a restart as a leftover, and is dropped again.
   A restart with an unreadable header makes a leftover of every shard of the study, which is untried at 1,536 shards.
