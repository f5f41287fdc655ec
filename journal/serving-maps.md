# Serving maps

Figures are from a shared 32-core machine at load averages of 40 to 220, so CPU times are worth more
than wall times. The map is 8 million cells x five percentiles (160 MB), unless it says otherwise.

## No thread for each connection

A viewer that stalls must hold up nobody, and the launcher uses the same port. cpp-httplib, our
first choice, gives each connection a thread from a pool. `experiments/threaded_http` times one
honest request behind clients that send a byte of a header each second, and need no secret to do so.

| Tricklers | cpp-httplib, 64 threads | One thread of events |
|---|---|---|
| 0 | 1.2 ms | 0.7 ms |
| 63 | 7.5 ms | 5.2 ms |
| 64 | no answer in 20 s | 3.8 ms |
| 800 | no answer in 20 s | 21 ms |
| none, but a 160 MB answer | 208 ms | 216 ms |

A larger pool only moves the cliff. So the server is Beast's parser on Asio sockets, and cpp-httplib
remained as the blocking client, [until libcurl](trusting-coordinators.md). Deadlines alone are not enough either: three viewers that ask for
500 MB and stop reading would hold the whole budget until theirs expired. When memory or connections
run short, the least deserving client is dropped at once.

## A narrow window of reads was the wrong guess

We first kept 8 MB of reads outstanding at each rank, for fairness. But a rank drops the state of
epoch e when it starts on e + 2, and answers later reads by replaying its log. A map that is a little
slow therefore becomes very slow. On two ranks under full ingest, after 128 runs:

| Window | Reads replayed | Time for a map |
|---|---|---|
| 8 MB | 58 of 64 | 28.6 s (one request; load average 222) |
| 96 MB, which held the whole map | 0 of 640 | 1.3 s median (load average 132) |

A larger map, or an accuracy report, would have met the same cliff at 96 MB. Now a job sends all its
reads at once, up to 4,096 a rank, and each holds on to the state that it names.

That has a price of its own, which we found by reasoning and did not measure: a backlog of reads at
ten epochs would hold ten copies of a rank's state. So only two recent epochs are gathered at a time.
Other requests wait, and then read the ledger afresh instead of using the epoch that they first saw.
They all get the newest one and share its answer, so overload raises the sharing.
The maps of a binned field [are exempt](binned-reads.md#quick-reads-do-not-wait-for-slow-ones).

## Where the time goes

We expected the gateway's copying to matter. It was 4% of the first measurement.

| Ranks' CPU-seconds, at 34 to 40 runs | Scalar estimator | Vector reads | Strided cells gathered into tiles |
|---|---|---|---|
| The whole map | 14.3 | 1.36 | 1.33 |
| Every 8th cell, three percentiles | 8.6 | 0.83 | 0.21 |
| A box with strides of 3 x 3, three percentiles | 3.1 | 0.32 | 0.18 |

The coordinator's process takes 0.13 to 0.67 CPU-seconds for the whole map. A tile of 16 cells costs
the same to read however few of them are wanted, hence the last column. What remains is the
estimator's interpolation, which has no cheaper form for the estimate alone.

An answer may not be older than an acknowledgment that preceded the request, so the cache can share
only within an epoch. When epochs pass faster than viewers poll, each pays in full.

## Pins and a new leader

Pins live in the leader's memory, and readers renew them. A test that held a dataset open across a
change of leader passed every time, but only because its renewals came each second. One that did not
renew got 410: the new leader's first directive listed no pins, and the ranks truncated. Ranks now
honour the last leader's pins for 30 s more.

## Under full ingest

Two runs of `scripts/bench query --concurrency 8 --phase-s 9`, before and after the limit on recent
epochs. Every checked value was right, and no read needed a replay.

| Load average | Whole map, p50 and p99 | Window | Time series | Ingest kept, with 16 page viewers | With 16 who take whole maps |
|---|---|---|---|---|---|
| 85 | 0.86 s, 1.33 s | 0.08 s, 0.30 s | 0.04 s, 0.10 s | 0.83 | 0.75 |
| 140 | 1.50 s, 2.07 s | 0.10 s, 0.33 s | 0.02 s, 0.10 s | 1.00 | 0.72 |

These miss the target of 1 s, and settle nothing about that of 0.9: with no viewers at all, two phases
of the second run ingested 2.7 and 5.3 runs a second. They need repeating on a quiet machine.

## Whom a reader asks

A reader names an epoch and its proposal id to each rank, and the rank answers from exactly that state. If a shard's
holders no longer keep that epoch, the reader tries the ranks that it saw hold the shard before. A rank that has answered nothing
for 5 s may have a hung disk, so the next holder is asked as well, and the first answer is taken. With none in two minutes, or in twice that rank's slowest, the read gets 503. The reader is the leader
itself, except that exports and Python's large reads gather for themselves.
