# One log for all of a rank's shards

**The problem.** At Lockgate a rank holds 32 copies of shards, and each epoch appends 690 KB to the log of each, and syncs it. Such an append costs
about 0.2 ms of processor time and five wake-ups, nearly whatever its size. One append for all would pay that once. But it must never wait
for a late shard, nor stop another from being moved or truncated.

**Our wrong guess.** We first dismissed it unbuilt, at 2% of a rank, because that is what a profile gave to `fdatasync` and the writes. That left out
the threads' wake-ups, and opening each file again for direct I/O. Built, it saved 5% of the whole server.

## On the disk alone

`experiment-append-cost` logs 12 epochs in each way, and then frees the space. These are milliseconds of processor time for one rank's epoch, in three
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

## In a rank

[The prototype](../experiments/by_the_second/README.md) appends whatever records are ready as soon as the last append has been synced, so none waits for a late
shard. Each shard has its own hard link to the file, which it removes when it has punched out its own records.

Two studies ran side by side, with a quarter of Lockgate's share and 200 runs in flight, for 60 s from run 300. That was one trial, on a busy machine.
The figures are for both ranks.

| | A file for each shard | One for all |
|---|---|---|
| The threads that append, in ms a second | 14.8 | 4.2 |
| Their wake-ups a second | 295 | 42 |
| The background threads, which punch the holes | 5.9 | 7.0 |
| The ranks in all | 93.4 | 82.1 |
| The median acknowledgment, in ms | 79 | 68 |

So it saves about 11 ms a second, of the 200 or so that a study costs at the full share.

## Why each shard keeps its own files

The prototype leaves out what would make it safe, and each part is more code on the path that must never lose a run.

- **Without holes, one shard holds every other's space.** Some of the file systems that clusters have, such as NFS 3, cannot punch them. The present log would have to stay as a
  second way of doing the same thing.
- **A hole is not like a removed file.** A replay, a map of a pinned epoch or a copy may go on reading a file that has been removed. A hole would give it zeros, and look like damage.
  So each record would have to be freed by its last reader, and so would those of a shard that has moved away.
- **A restart** would have to step over holes and torn appends, in files that 32 shards share. A backup by `cp -r` would copy each file 32 times.
- **One bad file costs every shard its copy,** and a shard that is catching up would put its large appends before the others' commits.

Five per cent would not bring the paced figure to its bar, so we did not take those risks. If the rest is ever made so cheap that this decides it, start from the patch.
