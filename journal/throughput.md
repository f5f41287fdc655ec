# Where the server's time goes

`scripts/bench throughput` sends 2e10 values. Its bar, 0.32 of a bare sink, allows the whole server about
115 CPU-seconds. **We have not reached it here: the best run gave 0.22.** On an idle machine, where
the sink is quicker, it was then 0.128, and is now 0.14 to 0.22 ([BASELINE.md](../bench/BASELINE.md)). Every figure below comes from a
32-core virtual machine with a load average of 60 to 140, so we worked from `perf` samples of the server's
processes, not from wall time. Each figure is one run, and the sink itself varied from 479 to 697 million
values a CPU-second. [The load benchmarks](load-benchmarks.md) tell of the gains before these.

| CPU-seconds | At first | After 1-4 | After 5 | After 6 |
|---|---|---|---|---|
| Ranks | 202 | 188 | 176 | 179, 158 |
| - compute threads | 95 | 93 | 80 | |
| - loop threads | 81 | 74 | 64 | |
| - checkpoints and scrubbing | 16 | 11 | 10 | |
| - appending to logs | 13 | 12 | 11 | |
| Coordinators | 12.0 | 8.8 | 8.5 | 9.9, 5.8 |
| etcd | 6.3 | 6.0 | 5.3 | 7.3, 4.2 |
| `share_of_sink` | 0.17 | 0.19 | 0.22 | 0.19, 0.20 |
| `disk_peak_share` | 0.047 | 0.0299 | 0.0303 | 0.0299, 0.0298 |
| `disk_written_share` | 0.183 | 0.191 | 0.190 | 0.191, 0.192 |
| `ack_p99_s` | 6.5 | 6.5 | 5.5 | 14.3, 4.0 |

The threads' rows are sample counts, so they add up only roughly. None of these changes touches the
estimator: the fall in the compute threads is not their doing. The first run after change 6 shared the machine
and its disk with a `lockgate-slice`.

## The changes

1. **Disk use had no bound.** Nothing stopped a log from growing while its checkpoint waited on a
   low-priority thread, and the disks peaked at 5.9 times the state for each replica. Now the longest log is
   checkpointed first, as soon as an epoch is published, and a copy that is too far overdue takes no more
   records, as primary or backup. More is written, because checkpoints no longer get skipped by lateness.
2. **The pool still churned.** Records change size with every batch, and 32 MiB of slack was less than
   one epoch's. With an eighth of the peak, up to 256 MiB, mapping and faulting fell from 16 s to 9. The
   four ranks use 0.9 GB more, of 9.5.
3. **Checkpoints were copied and checked too often.** They are now read back straight into aligned memory,
   and the sender checks one again only if it is asked for twice. XXH3 picks its instruction set at run time.
   The background threads' user time fell from 7.1 s to 3.8.
4. **Passes rest.** A rank and the leader each looked at all 300 attempts a millisecond after any event.
   They now rest 50 us for each running attempt, up to 20 ms. That took a quarter off the coordinators. We
   expected as much of the ranks, and got almost nothing: 23.6 s of user time in their loops became 21.8.
5. **A rank's pass was dear,** as it rebuilt two hash sets and a tree of every attempt, on cold caches.
   Slots are now marked where they are, and the live attempts are listed once for each ledger entry: 14.5 s.
6. **Half a state of grace, not a whole one.** A simulated study whose background work is 200 times slower
   peaked at 10 times the usual disk without the hold, 2.1 times with a whole state, and under 2 with half. The
   benchmark's peak did not move. A backup hears of a checkpoint only with the next record, and one
   epoch's record is itself up to half a state.

## What failed

A third of the time in the estimator's inner loop falls just after its load of a value. A batch is a hundred
streams, each read 64 bytes at a time, so we suspected DRAM row misses, or cache sets shared by page-aligned
frames. In the kernel alone, at 3.48 ns a value, prefetching 4, 8, 16 or 32 lines of one stream at a time gave
3.41, 3.40, 3.67 and 3.78. Staggering the frames' offsets gave 3.37 to 3.75. We kept neither.

## What is left

After change 5, of 190 CPU-seconds:

| | |
|---|---|
| The estimator | 72 |
| `recvmsg`, at about the sink's cost for each byte | 25 |
| Sending records and checkpoints to backups | 11 |
| The loops' own code, with no function above 1.5 | 15 |
| Logs, checkpoints and scrubbing | 21 |
| Coordinators and etcd, which cost by wall time | 14 |
| Waking, first touches of memory, and the rest | 32 |

The first three alone are nearly the whole allowance, so the bar needs a cheaper estimator as well, or a
quieter machine. With a fifth of the cells the ranks still took 61 s, so about 30 s is spent for each frame,
link and file, whatever its size. Creating and removing log files is 4 s of that. Longer files would raise the disk's peak.

[data-path.md](data-path.md) follows all but the estimator from here.

## Other workloads

`--family spillway`, after change 5: 124 million values a CPU-second, `disk_written_share` 0.063 and
`disk_peak_share` 0.015. The rest were run once, with `--cells 50000 --threads 2`:

| | Million values a CPU-second | `disk_written_share` | `disk_peak_share` |
|---|---|---|---|
| float32 | 59 | 0.19 | 0.026-0.028 |
| float64 | 50 | 0.21 | 0.043 |
| `bracketed-wide` | 43 | 0.26 | 0.051 |

`compact` had not finished when we stopped it after 70 s; the others took 16 to 26 s. Its fold alone costs
194 ns a value, against under 4 for `bracketed`.

## A margin for the disks' peak

`disk_peak_share` stayed between 0.0292 and 0.0306, against a bar of 0.03. Three runs each, on an idle Zen 3:

| `checkpoint_log_ratio` | `disk_peak_share` | `disk_written_share` | Million values a CPU-second |
|---|---|---|---|
| 2.5 ([before](data-path.md)) | 0.0292-0.0299 | 0.191 | |
| 2.25 | 0.0291-0.0299 | 0.192-0.194 | 132-140 |
| **2** | 0.0277-0.0286 | 0.202-0.205 | 131-134 |

We expected 2.25 to be enough, and it changed nothing. One epoch's record is a little over half a state here, so
2.25 and 2.5 both fall due with the fifth record; 2 falls due with the fourth. The price is 6% more writing. We did not
shorten the grace instead, because commits would then wait for checkpoints sooner.

## Long epochs, since keys are frozen

An unpaced study has epochs of about a hundred runs, whose codes take nearly as much memory as new counts do. So `0cc865f` adds them up
at once, while they are still in the cache, and classifies no value in vain before a round.

**It made no difference that we could measure.** On an idle Zen 3, in turn with 0.2.0, `throughput` took 134 million values a CPU-second against 133, with
three runs each and ranges of 133-138 and 130-139. Before it, `fd192ed` took 141 against 137. The change was not timed alone on an idle machine, and others came between the two. The aim of 1.25 times 0.2.0's is missed.

## Beside 0.4.0, on a machine of its own

`scripts/bench throughput` ran on `48a8698c` and `e88076d9` in turn, three times each. The servers took in 69, 69 and 73 million values a CPU-second, against 105, 105 and 107: **1.5 times,** where a busy machine had shown 1.9.
The library gave 96, 97 and 101, against 167, 167 and 174: 1.7 times. Both miss the bar of 2.5. The coordinators took 21 to 24 CPU-seconds in both, which is now an eighth of the whole.

## Beside 0.5.0

**Both bars are missed.** `scripts/bench throughput --cells 125000` ran on `dea97ece` and `881c48ad` in turn, three times each, on an idle EPYC of 32 cores (a Zen 3). That is half of the usual cells, with all 4,000 runs.
The old commit was given the new harness and solver, and the sink was not timed. Every answer passed its check. The table gives every trial in its order, and the ratio of the medians.

| | `dea97ece` | `881c48ad` | Ratio | Bar |
|---|---|---|---|---|
| **The default:** million values a server CPU-second | 87.9, 91.3, 88.2 | 104, 100, 118 | 1.18 | **1.4: missed** |
| The ranks' CPU-seconds | 93, 90, 93 | 92, 95, 81 | 0.99 | |
| The coordinators' | 19.6, 19.0, 19.7 | 4.0, 4.1, 3.2 | 0.20 | |
| `ack_p99_s` | 1.80, 1.64, 1.95 | 2.13, 2.00, 1.63 | 1.11 | **No worse: missed,** though the ranges overlap |
| The servers' memory, GB | 3.88, 3.92, 3.98 | 3.88, 3.93, 3.84 | 0.99 | No worse |
| Million values a CPU-second of the library | 147, 151, 148 | 190, 188, 218 | 1.29 | |
| `disk_written_share` | 0.228, 0.231, 0.227 | 0.224, 0.227, 0.227 | | **0.22: missed** at this size |
| `disk_peak_share` | 0.0278, 0.0274, 0.0285 | 0.0286, 0.0276, 0.0273 | | 0.03 |
| **`--error 2`:** million values a server CPU-second | 34.4, 36.0, 34.8 | 37.7, 37.4, 40.8 | 1.08 | **1.6: missed** |
| The ranks' CPU-seconds | 268, 255, 264 | 259, 261, 240 | 0.98 | |
| The coordinators' | 22.2, 21.5, 22.3 | 5.2, 5.2, 4.5 | 0.23 | |
| `ack_p99_s` | 3.71, 3.59, 3.75 | 3.89, 3.54, 3.51 | 0.95 | No worse |
| The servers' memory, GB | 4.67, 4.69, 4.77 | 4.68, 4.86, 4.83 | 1.03 | **No worse: missed,** though the ranges overlap |
| Million values a CPU-second of the library | 140, 146, 139 | 189, 187, 207 | 1.35 | |

No run was handed off in any trial. In the last trial of the new commit everything was faster, the library too, so that was probably the machine.

**The ranks are no faster than they were, and the gain is the coordinators'.** Theirs is a cost for each run, so half of the cells doubles its weight, and the whole study would show smaller ratios.
Much of it comes from [keys that neighbours share](cost-of-a-run.md#keys-from-a-neighbour), which a run that has its nodes to itself does not gain.
[An earlier comparison](faster-default-and-error.md#beside-050) found the same of the ranks. [The write path's entry](binned-write-path.md#before-release-060) has the same trials at 1 cm.
