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
