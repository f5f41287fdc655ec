# What the load benchmarks found

[docs/evidence/benchmarks.md](../docs/evidence/benchmarks.md) says what each one does. The figures here were taken while
finding faults, on a 32-core machine that was running 2 to 7 times as much as it had cores for. Counts and
profiles can be trusted; times are far worse than a quiet machine's.

## A slow rank stopped all commits

With one rank of six running a tenth of the time, the leader marked it slow within 5 s, as designed.
Then nothing was acknowledged for over 40 s, until the rank was well again. The backlog had made the open
proposal large; it waited for the slow rank; and shards moved only between proposals.

A move off a slow rank now goes ahead as soon as its copies are current, and undoes the open proposal.
That wastes one fold on the healthy ranks. In the same trial the rank was rid of its shards, and commits
had resumed, a second after it was marked. We did not choose to treat a slow rank as down, because that
stops commits for as long as the copying takes, even for a rank that is only three times slower.

Afterwards, with 250,000 cells x 20 steps: no run lost, 0.95 of the healthy throughput with the rank
still slow, and an acknowledgment p99 of 9.7 s in the phase when it slowed, against 1.5 s before and
1.7 s after. A stop of 25 s lost no run either, with a p99 of 11.5 s. With runs a twelfth of that size,
`send_p99_ratio` was 1.17, and each rank had its shards back within 20 s of being well again.

## Fan-in

300 runs x 64 ranks into 48 ranks made 14,225 data connections at once, against 921,600 for direct
sending ([redistribution.md](redistribution.md)). Three runs under `mpirun -n 64` made 144.

The profile held two surprises, both from having many small records.

- Scrubbing took 15% of all CPU time, the solvers' included. It read each section by itself, and on a
  small mesh a section is a few bytes. It now reads a megabyte at a time.
- After every event, a rank looked up each record of each shard's log, under a lock, to see how far the
  log reached: 3% of all CPU time, and growing with the log. It is now one walk.

## Receiving cost as much as folding

In `throughput` a rank's loop thread took 5.4 ns a value and the estimator's threads 5.9, though copying
from the socket was only a sixth of the loop's time. We had guessed at the bookkeeping for 300 senders,
which was about 2% of the rank. The causes were these.

1. **The buffer pool made room by unmapping its smallest idle buffers,** which are staging frames, whenever
   a record of a new size was wanted. The frames were then faulted in again. It now takes a buffer up to
   half as large again, drops the one that has been idle longest, and has some slack ([since raised](throughput.md)).
2. **Receive windows stayed small,** because a run's link carries too little for the kernel to tune it.
   Each read sent a window update, and on loopback then did the sender's transmitting too. Opening the
   window at the start took `recvmsg` from 25% of the rank's time to 13%, together with the pool.
   Some of that is work moved back to the sender, as it is for the sink, but the client's figure did not rise measurably.
3. **`std::ranges::copy` of bytes is a loop of single bytes** in g++ 12: 4.6% of the rank's time.

With 2 ranks and 2,000 runs x 125,000 cells x 20 steps, alternately, in ns a value:

| | Loop thread | Whole rank | Of which system | Page faults |
|---|---|---|---|---|
| Before | 5.4, 4.6, 4.8 | 13.6, 12.5, 12.9 | 5.5, 5.5, 5.9 | 1.20-1.24 million |
| The pool alone | 4.8 | 12.9 | 5.1 | 0.82 million |
| All three | 3.6, 3.6 | 10.9, 10.8 | 3.6, 3.6 | 0.86 million |

The faults that remain are about the first touch of the staging.

## Checkpoints

Two ranks with Lockgate's share, at 1.5 runs a second, over 2.75 checkpoints of every shard: the longest
gap in ingest was 0.14 s, against 0.17 s with no checkpoints, and the acknowledgment p99 was 1.2 s against
1.9 s. Any effect is below this machine's noise, so there was nothing to fix. Restarting both ranks with
nothing cached took 12 s to the first map, and 31 s with no checkpoints and a log of 200 runs.

## Two ranks of Lockgate

We expected the warm-up to give the slowest acknowledgments. Its epochs took 0.4 s. The slow ones came
just after it, in runs 33 to 90, when new extremes and marker moves are most frequent: about 70 ns a value, and
acknowledgments of 3 to 6.6 s at 1.3 runs a second.

The very first epochs were slower still, because they touched the pages of both states for the first
time, which is dear on a virtual machine. A dozen runs are more than 1% of a study of 600. A rank now
touches that memory when a new study starts, while nothing waits for it. In two alternated trials at 2
runs a second, the slowest of the first 12 acknowledgments fell from 9.5 and 11.8 s to 3.7 and 1.7 s.

With that, and with the first runs started more slowly ([pacing.md](pacing.md)), the whole benchmark had
a blocked share of 0.0052 and an acknowledgment p99 of 2.3 s. More of the blocked time is in `send`, at
0.87 s a run, than in the median wait for the acknowledgment. A wave of 300 took 46 s to clear, and its
ranks grew to 15.6 GB, which is 4.5 GB beyond two states and the staging. We suspect the early epochs'
records, which are as large as their batches' values and have no budget, and [have since bounded them](overload.md).

## Overload

Nothing deadlocked or was lost with 600 runs attached and room to stage 60, and memory kept within its
budgets: 815 MB in a rank against 876, and 24 MB a run against 26.

Goodput suffers in another way. A batch may fill only half of the staging, so that the next can arrive
meanwhile: 28 runs instead of about 100. An epoch's fixed costs, a pass over the state and a round of
syncs, are shared by fewer runs, and a value cost 17 ns instead of 13.5. Larger batches would mend that on
loopback. But at Lockgate's size a run takes longer to arrive than to fold, and by our arithmetic losing the
overlap there costs about as much as it would gain here, so the half stays.

Both of those conclusions were wrong: see [overload.md](overload.md).

Our first comparison was unfair: it took the peak from later runs than the overload, and early runs cost
more. Both now start after 1,000 runs.

## Two misses that did not recur

After commits began to wait for an overdue checkpoint, `checkpoint` gave a gap of 1.57 s and an acknowledgment ratio of 45, and
`slow-rank` a send ratio of 9.6, both at a load of 90 to 210. We feared that the new rules were the cause. With the machine
to themselves they gave 0.071 s, 1.74 and 1.09, with no change to those rules. We still suspect that other work can starve the
low-priority thread that writes a checkpoint for which commits are waiting. Raising its priority once it is overdue is untried.

## The figures of 0.3.0

The machine was an **otherwise idle** virtual machine with 32 Zen 3 cores, which have AVX2 but not AVX-512, unless a row says *busy*. Each figure is from one run with
the default options, unless its row says otherwise. Every answer was right, and no run was lost on the idle machine. A figure that ends in `_s` is in seconds, and p50 and p99
are the median and the 99th percentile.

| Benchmark, commit | Figure | Measured | Bar | |
|---|---|---|---|---|
| [`paced`](paced-profile.md#the-figures-of-030), `83feaf1`, on a Zen 5 | Million values a server CPU-second | 132; Melissa took 139 | 1.25 times Melissa's | **missed** |
| | The share of that with `error = 2`; with moments | 0.55; 0.60 | >= 0.5 | met |
| [`accuracy`](../docs/reference/accuracy.md), with and without `--error`, `95f7106` | All its figures | | | met |
| `throughput`, `00f9e37`: the median and range of three runs, in turn with 0.2.0 | Million values a server CPU-second | 134 (133-138); 0.2.0 took 133 (130-139) | 1.25 times 0.2.0's | **missed** |
| | `share_of_sink`, against doubles while floats travel | 0.18 (0.17-0.19) | >= 0.32 | **missed** |
| | `values_per_client_cpu_s`, over the sink's | 0.396 (0.39-0.42) | >= 0.4 | **missed**, narrowly |
| | `disk_written_share` | 0.207; 0.2.0 wrote 0.203 | <= 0.22 | met |
| | `disk_peak_share` | 0.028 | <= 0.03 | met |
| | `handed_off_share` | 0 | <= 0.001 | met |
| | The servers' peak memory | 5.2 GB (5.0-5.9); 0.2.0 took 8.9 | | |
| | `ack_p99_s` | 2.9 (2.9-3.3); 0.2.0 had 3.2 | | |
| [`tail`](late-shards.md#on-one-machine), shortened, `00f9e37` and `2bc7f0d` | `ack_p99_s` | 1.4, 1.2 | <= 3 | met |
| | The longest wait: a rank's fault; the leader's | 1.4, 1.2 s; 2.1, 1.5 s | <= 3; 5 | met, as were its other bars |
| [`slow-rank`](slow-rank.md#each-phase-in-030), `00f9e37` | `ack_p99_s` | 4.0; 0.2.0 had 17.4 | <= 3 | **missed** |
| | `send_p99_ratio` | 1.84 | <= 1.5 | **missed** |
| | `recovered_throughput_share` | 1.02 | >= 0.8 | met |
| | `blocked_share`, of runs that last about 1 s | 0.33 | | |
| `overload`, `00f9e37` | `goodput_share` | 0.97 | >= 0.8 | met |
| | A rank's peak memory | 847 MB | <= 876 | met, narrowly |
| | `handed_off_share` | 0 | <= 0.001 | met |
| `checkpoint`, `2bc7f0d` | `longest_ingest_gap_s` | 0.070 | <= 0.25 | met |
| | `ack_p99_ratio` | 7.9: 2.0 s against 0.26 s | <= 2 | **missed** |
| | `recovery_s` | 6.8; 11.9 without checkpoints | | |
| The same, `38dc43c`, on a Zen 5 | `ack_p99_ratio` | 2.8: 0.33 s against 0.11 s | <= 2 | **missed** |
| `query --rounds 8`, `2bc7f0d` | A whole map: p50, `map_p99_s` | 0.38, 0.70 | <= 1 | met |
| | A window, and one cell's series: p50, p99 | 0.034, 0.30; 0.014, 0.062 | | |
| | `ingest_share_with_viewers`, and its standard error | 1.01, 0.15; the control gave 1.19, 0.18 | >= 0.9 | too noisy to tell, on a busy host |
| | The same with viewers of whole maps | 0.83, 0.15 | | |
| `lockgate-slice --threads 1`, shortened to 300 runs of 100 s, 100 at once, `2bc7f0d` | `blocked_share` | 0.018 | < 0.01 | **missed** |
| | `ack_p99_s` | 10.6; the median was 0.21 | <= 3 | **missed** |
| | `stretch` | 1.35 | <= 1.15 | **missed** |
| `packing`, `fd192ed` | `idle_s_per_run` | 0.205 | <= 0.5 | met, but [not when busy](packing.md#packing-measured) |
| `quorra-estimator-speed`, `7e1ed82`, on a *busy* Zen 5 | Replay, ns a value | 0.84; 0.2.0 took 1.08 | no worse | met |
| | A map, ns a cell | 93; 0.2.0 took 81 | 1.5 times 0.2.0's | met |

- `share_of_sink` compares the server with a **sink**, a program that only receives the values and discards them. A share of 0.20 means
  that the server uses five times as much processor time for each value. The sink varies more than the server, from 688 to 948 million values a CPU-second here.
- `disk_written_share` and `disk_peak_share` are the bytes written, and the most ever kept, as a share of what storing the runs would take.
- `goodput_share` is the rate at which runs are acknowledged under overload, as a share of what the servers can take.
- A `_ratio` compares a time during the trouble, such as a slow rank or a checkpoint, with the same time without it.
- `blocked_share` is the share of the solvers' time that they lose to Quorra.

**`checkpoint`'s ratio is worse than 0.1.0's 1.74.** On a Zen 5 that is because the waits without checkpoints fell most: 0.1.0 had 0.45 s with them and 0.26 s without. We have not
found out why the Zen 3 had waits of 2 s. The p99 is about the third longest of 200 waits, and the median there was only 0.09 s.

**A busy machine spoils every wait.** At load averages of 88 to 213, an earlier commit had an `ack_p99_ratio` of 45 and a `send_p99_ratio` of 9.6. Commits wait for an overdue
checkpoint, which is written at a low priority: **give the ranks cores and a disk of their own.** One core for each is too few for Lockgate's share.

### Not measured again

These were last run on 0.1.0 or before it, on an idle Zen 5 unless we say otherwise. [BASELINE.md](../bench/BASELINE.md) compares with the first version.

- `throughput --family spillway` had a `disk_written_share` of 0.061, against a bar of 0.12.
- `fan-in` had 13,817 `data_connections`, against 20,000.
- `scaling` **missed** its bar: `scaling_efficiency` was 0.69, or 0.49 with replicas, against 0.85, and a rank kept 2.3 of its 4 cores busy. The machine's one disk is
  [the limit](scaling.md); [on separate machines](lockgate.md#scaling) the efficiency was 0.99 at 12 ranks and 0.81 at 48. Its part with 480 ranks drives the load average above 1,000, so do not
  run it on a shared machine.
- `slow-rank --slow network` and `--slow disk` met the bars of that time, which did not include `ack_p99_s`, at a small size on a busy machine.
- `pinned-runs` met its bars on a busy machine. One restart of a rank cost 57 unbuffered attempts, since every move of a primary ends those under way. None counts against `max_attempts`.

[The audit](../docs/evidence/audit.md) has the results of the benchmarks that strike faults at random.

### Two ranks of Lockgate, measured

These have four cores for each rank, and are older than the results above. All were taken while the machine also ran builds and tests, which shared the ranks' cores. The full output is in `bench/results/`.

| | `lockgate-slice`, once | `lockgate-slice`, three times | `lockgate-wave`, at 0.2.0 |
|---|---|---|---|
| Load average while runs ended | 15 to 55 | 70 to 200 | |
| Runs counted, and lost | 600, 0 | 600, 0 | 300, 0 |
| `stretch` | 1.12 | 1.12 to 1.13 | |
| `blocked_share` | 0.0023 | 0.0044, **0.016, 0.017** | 0.22, of one-minute runs |
| Acknowledgment p99 | 2.2 s | **5.4 s, 13 s, 16 s** | 32 s |
| Map p99, with 8 viewers | 0.11 s | 0.21 to 0.36 s | 0.64 s |
| A rank's peak memory, and the plan's | 5.9 GB of 7.6 | 6.3 to 7.1 GB of 7.6 | 13.2 GB of 14.1 |

The slice met all its targets only when the machine was least busy. [Its first runs start](pacing.md) as fast as about one core
of each rank can count them, so give the ranks cores of their own. A wave of runs that all finish together cannot meet the targets,
because its runs wait for each other's folds.

The bars of `accuracy --error 2` were then a `mean_rank_error` of 0.0045, 264 `bytes_per_series` and 0.88 `log_bytes_per_value`. For `--error 1` they were 0.0023, 520 and 1.05.
The last two were missed, once [the error held whichever runs fail](bugs/failed-runs-break-stated-error.md).
