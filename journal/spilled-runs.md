# A run that is over its solver's memory

## The problem

A sender keeps its run until the acknowledgment, so that any server can be sent it again. One process with a million cells, 60 steps and six fields has 1.44 GB,
and `client_memory` is 1 GiB. Such a run was *unbuffered*: it waited for staging of its own, and was lost with any server. `scripts/bench pinned-runs` lost 57 attempts to one restart.

## What we chose

The oldest slabs go to a nameless file on the solver's disk. The servers see an ordinary attempt, so no message changed. Writes and reads run off the loop's thread,
which also carries the heartbeat. Each shard's part has its own checksum, so a stream reads only what its rank wants, and a disk that returns other bytes costs the attempt, and never a value.

Room is set aside at attach, because admission must already know whether the attempt is unbuffered. That stays as the last resort, for a node with no disk.
A `/tmp` that is memory is passed over, since it would count against the job's limit. We did not try the study's shared disk: 256 such runs would write 6 GB/s to it.

## When the spill begins

Our first guess was to spill as little as possible. We timed the 360 sends of one such run from Python, at half a second a step, on 32 cores with a load average of 60 to 75.
The runs were abandoned after their last send, since this machine cannot hold that study's estimators.

| | Seconds in sends | Of those, on the CPU | Peak memory | Written to disk, by design |
|---|---|---|---|---|
| All in memory (one trial) | 3.90 | 2.91 | 1,445 MiB | none |
| Spill above 7/8 of 1 GiB | 1.63, 1.80, 2.23 | 1.16 to 1.20 | 990 MiB | 0.5 GB |
| **Spill above 64 MiB** | 0.37, 0.42, 0.45 | 0.23 to 0.25 | 158 MiB | 1.4 GB |

The guess was wrong. The cost is the first touch of fresh memory, which is dear on this virtual machine: the last 80 sends, into buffers that the spill had freed, took 0.03 to 0.07 s.
The median send, 0.3 ms for 4 MB, is a plain copy. So a run spills from the start if it would take at most a quarter of the disk's free space, and otherwise as little as it can.
The rest of `client_memory` then absorbs a slow disk. A sixteenth was tried first, and left four runs of six on the slow path, with 44 GB free.

We also suspected that the sending thread, on waking, took the solver's core. With `SCHED_BATCH` the sends took 0.36, 0.38 and 0.39 s. That is too near the noise to change every solver's scheduling for.

## Under faults

`scripts/bench forecast --no-in-units --family normal` has an eighth of the mesh, and kills a rank and then the leader. Each figure is one trial, on the same busy machine. No run was lost in either.

| | Solvers' time in Quorra | Of which in `finish` | Slowest 1% of sends |
|---|---|---|---|
| Late spill | 1.18% | 0.70% | 13.8 ms |
| Early spill | 0.59% | 0.49% | 0.4 ms |

At full size, the sends alone come to 0.7% of a minute. The acknowledgment of so large a run has not been timed, and would probably take the sum over 1%.

## What a tester who had not written it found

The file has no name and the mode 0600, and a `$TMPDIR` in memory was passed over. But a forked worker kept a finished run's spill on disk for as long as it lived, so the file is now emptied when its run ends.
A disk that hangs was not tried.

## What is read back takes memory too

A run with a budget of 8 MiB once grew by 12.1 MiB. The budget had counted only the values that await their spill, and not the frames that are read back and queued for the ranks.
A third of it, up to 64 MiB, is now left for those. That cause comes from reading the code.

## When the disk lets it down

If the disk is slower than the solver, sends wait for it. If a write fails, the rest of the run stays in memory, and its log says so.

A tester who had not written that sent 33 spilled runs to between 2 and 12 ranks, which were left alone, paused together or in turn, or all killed. Each counted at its first attempt, and the maps' extremes were right.
The table has the growth of the solver's peak memory, in MiB, with one trial for each fault.

| Budget | A slab | No fault | Ranks paused | Ranks killed |
|---|---|---|---|---|
| 2 | 0.4 MB | 6, 16 | 6 to 12 | 13, 24 |
| 8 | 0.4 MB | 10 | 10 to 14 | 15, 19 |
| 16 | 4 MB | 14 | 20 | 24 |
| 64 | 0.4 MB | 48 | 28 | 49 |
| A run of 57, which is not spilled | 0.4 MB | 58 | 58 | 75 |

So the budget bounds the values that are kept, and not the process, which went over by up to 22 MiB. That did not grow with a run four times as long, and a run that is not spilled takes about as much more when its ranks are killed. We did not trace it.
