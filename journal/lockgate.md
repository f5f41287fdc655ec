# What 48 real machines taught us

> **Superseded in part.** [Shedding](shedding.md) replaced these rules for slow ranks, and [Lockgate on three servers](three-servers.md) has later figures.

[The last section](#the-figures-of-010) has the results. This is what went wrong on the way to them.

## The cure for slow ranks was the disease

**How we knew.** Three and twelve machines behaved. The first unpaced study on 48, at Lockgate's size,
had acknowledged 36 runs after about 140 s and 153 after 280 s. Its log showed a rank shed as slow 32 times,
three suspected of being unreachable, and proposal after proposal given up because the placement had changed.

The machines were shared, and uneven: at one moment they had lost between 0% and 38% of their time
to other tenants. Shedding a rank copies 10 GB and undoes the open proposal, which made others late in
turn. Every single-machine test had passed, because its epochs were short and its ranks alike.

| What we had assumed | Why it was wrong | Now |
|---|---|---|
| Four seconds of waiting for one rank shows that it is slow | A warm-up epoch takes over ten, so a rank only 1.4 times slower than its peers looked guilty | The evidence must last four epochs, and as long as moving the rank's data would take |
| The rank that values reach last is slow | When the network is full, somebody is always last, however small the deficit | It must also be receiving at under a quarter of its peers' best rate |
| Five seconds of silence between two ranks is a partition | It was congestion | The same rank must stay in dispute for half of that longer time |
| A leader that has gone silent should not be called again for a while | One hiccup then kept a healthy rank away until it was declared down | Only after a second silence |

We changed all four together, and raised `rank_timeout` from 3 s to 6 s for these machines, so we
cannot say how much each gave. The same study then shed no rank in its first 182 runs, and ended in
148 s.

**The price.** A rank that is really slow is found later. In the full study, one whose link was cut to
100 Mbit/s was shed after 48 s; on twelve machines, before the change, it had taken 20 s. Its heartbeats
queued behind data in the throttled link, so it also kept dropping out and coming back, and no blame is
counted while any rank is away. [That has been mended](failover.md#a-link-is-choked), and was not the main cause.

## Moving shards one at a time undid ten proposals

In the full study one machine became slow by itself. Each of its shards moved as soon as it was ready,
each move undid the open proposal, and nothing was acknowledged for 23 s more. They now move together.
That was changed after the study, and has been run only in the simulation and on one machine.

## Failover took 17 to 25 s

A rank that joined was also called slow for 12 s. [failover.md](failover.md) has the causes of both.

## Again, at the true rate

Rehearsals on 3 or 4 ranks came first, and found two things that one machine never showed.

- **A backup loaded a quiet rank's shard early, and threw it away** when that rank was declared down.
- **After a failover, single runs waited 60 to 88 s while their neighbours took 0.4 s,** with processors and
  network idle. We first suspected stale routes, which are doubted after 30 s. But every solver resends at once
  then, its machine counted 5,448 retransmission timeouts in a like trial, and a throttled link had shown pauses
  doubled six times. The rank's heartbeats still arrive, so the flow looks healthy. The pause is now capped at
  2 s, on Linux 6.15 and later. One repeat had no such run (longest wait 28 s, for the rebuild), but its
  congestion was milder, so the cause is inferred and not proved. [Older kernels now redial](bugs/stalled-link-waits-a-minute-on-older-kernels.md).

What the study itself showed, none of it mended:

- **A slow link got five ranks shed, not one.** It was found in 6 s, against 48 s before. But four others,
  probably backups that were waiting for its records, were blamed within the same second. Soon after they were
  recalled, 43 s later, nothing was acknowledged for 37 s. We do not know why moving back cost so much.
- **A rank was shed after the partition had healed,** while the tunnel between it and the returning rank was
  reported dead. That cost 18 s, more than the partition did.
- **We had blamed supervisors for half the connections.** Counted by process, a solver's machine had 294 for
  its six runs, none for its supervisor, and 612 that were the tunnel's or had no owner.

## Seen, and left alone

- **The worst guaranteed bound grows with the mesh.** Over 960 million series it was 25%, where 20,000
  cells of each family stay under 10%. The worst error that was measured was 2.8%.
- **Supervisors exchange the whole roster.** On 100 machines that took 1.6% to 2.7% of a core on each,
  and it grows with their number.
- **Moves are one shard at a time from many ranks,** so after several faults a rank's shards are no longer
  contiguous, and the number of flows creeps up.

## The figures of 0.1.0

On 4 January 2027 Quorra took in the whole of Lockgate on 103 virtual machines, under faults: 4,000
runs of 8 million cells and 120 steps, 300 at once, each from 64 MPI ranks with scattered cell ids,
into 48 server ranks with two replicas. That is 30.7 TB as the solvers produce it. **Every run is in the
manifest exactly once, none was lost to a server, and every answer that was checked was right.**
The solvers, however, waited far longer than the targets allow. That study ran at 2.4 times Lockgate's
rate. [A shorter one at the true rate](lockgate.md#at-the-true-rate), on later code, came much closer.

[bench/machines](../bench/machines/README.md) tells how to repeat it, and
`bench/results/lockgate.json` at `48a8698c` has every figure.

### What differed from the real study

- **Runs took 125 s, not five minutes.** The servers were offered 2.4 times Lockgate's rate, about
  three quarters of all that they could take, so each backlog drained slowly. The waits below are for
  that rate.
- **The solvers were synthetic,** with independent normal values, which do not compress. Their MPI ranks
  were imitated by threads, 384 to a machine of 8 cores. Those programs retried their own failures, without the
  launcher, and an attempt died by being abandoned halfway, after sending values of ±10^30.
- **The power cut dropped no writes,** because the disk that can do so was too small. It killed the
  processes without closing their connections. [The audit](audit.md) had real ones.
- **The machines were shared,** with a tunnelled network that gave one of them 430 MB/s at best, at a
  cost to its own cores. `rank_timeout` was 6 s, not 3. Each figure is from one run.
- **The code** was commit `65e103f`, less two small changes to buffer pooling and socket windows that
  were merged while it ran. How percentiles are read from the markers has been revised since.

### Results

![Throughput and acknowledgment times, with the faults marked](../docs/images/lockgate.png)

| | |
|---|---|
| Wall time | 38 minutes, in 1,293 epochs; 1.7 billion values a second overall |
| Runs | 4,000 counted once; 205 more attempts were made to die, after sending absurd values; none lost to a server |
| At the end | 100,000 (cell, step) pairs, across all shards, match the scalar estimator bit for bit, and every interval contains the exact quantile |
| Rank error of those pairs | mean 0.085%, worst 2.8% |
| Guaranteed bound, over all 960 million series | mean 1.3% to 2.7%, by percentile; worst 25% |
| Along the way | 6,118 answers each listed a beginning of the final manifest, and none was stale; the maps of 1,863 of them were recomputed |
| Wait for the acknowledgment | p50 6.7 s, p99 53 s. **The target is 3 s** |
| Solvers' time lost | 11.6%. **The target is 1%** |
| `send` | p50 22 ms, p99 139 ms |
| A whole map, 160 MB | p50 4.7 s, p99 7.2 s. The smaller maps that the page asks for took 0.22 s and 1.5 s |
| Peak memory | a rank 14.4 GB, with 4 GB of staging; a coordinator 250 MB; six runs of a solver 25 GB |
| Sent | 15.7 TB by the solvers, 3.5 TB by the ranks |
| Written, and kept | 6.5 TB; 618 GB at the end, and at most 911 GB |
| Connections | 58,900 on the solvers' machines, adding each one's peak. About half were the tunnel's own |
| Server CPU | 17.5 ns a value, queries and recovery included |

| Fault | Longest time without an acknowledgment |
|---|---|
| A rank's link slowed to 100 Mbit/s for 60 s | 56 s |
| A rank cut off for 30 s | 17 s |
| A rank lost power for 20 s | 25 s |
| A rank's machine destroyed | 23 s |
| The leading coordinator killed | 9 s |
| A rank joined | 10 s |
| A rank drained | 5 s |

Small studies replace a rank within 10 s; this one did not. One machine also became slow by itself,
twice, at minutes 15 and 20, and its shards were moved away. Leaving out the minute after each planned fault changes
little (p99 52 s, 9.7% lost), because of those two incidents and because backlogs outlasted the minute. In calm
stretches, such as minutes 10 to 12, most acknowledgments took 0.5 to 3 s.
[The journal](lockgate.md) has the causes.

### At the true rate

The same machines, mesh and faults, with five-minute runs, on commit `96f5a71`. **Only 1,200 runs were
made, not 4,000,** for want of machine time, so the seven faults fell within 12 minutes. All 1,200 counted
once, none was lost, and 57 attempts that were made to die left no trace. 100,000 pairs matched bit for bit, and all
4,986 answers passed the audit ([figures](../bench/results/lockgate-true-pace.json)).

![Throughput and acknowledgment times at the true rate](../docs/images/lockgate-true-pace.png)

| | Runs | Solvers' time lost (target 1%) | Acknowledgment p50, p99 (target 3 s) |
|---|---|---|---|
| Before the first fault, the warm-up included | 223 | **1.6%** | 0.60 s, 2.1 s |
| From a minute after the last | 243 | **1.06%** | 0.79 s, 2.4 s |
| The whole study | 1,200 | **1.9%** | 1.4 s, **29 s** |

Without faults, most of the loss is in `send`: 15 to 27 ms a step, for a shuffle among 64 threads that share
8 cores with five other runs. The worst rank error was 5.7% and the mean 0.19%. A rank peaked at 12.3 GB, the
ranks' machines were 25% busy, and a run held 49 connections.

| Fault | Longest wait of any run | Longest time without an acknowledgment |
|---|---|---|
| A rank's link slowed for 60 s | 37 s | 37 s |
| A rank cut off for 30 s | 19 s | 18 s |
| A rank lost power for 20 s | 15 s | 31 s |
| A rank's machine destroyed | 7 s | 10 s |
| The leading coordinator killed, and restarted at once | 4 s | 8 s |
| A rank joined | 9 s | 14 s |
| A rank drained | 5 s | 12 s |

The first stall bunched the runs into waves, so the last column includes times when none had finished.

### Scaling

Each server rank had a machine of 4 cores and Lockgate's share of cells. 300 runs were sent as fast as they
could go, 96 at once, from one solver machine for each rank. The figures include the estimator's
warm-up, which is over a third of so short a study. The last row was also the rehearsal.

| Ranks | Values a second | For each rank | Efficiency | Acknowledgment p99 |
|---|---|---|---|---|
| 3 | 150 million | 50.0 million | 1 | 55 s |
| 12 | 593 million | 49.4 million | 0.99 | 60 s |
| 48 | 1,942 million | 40.5 million | 0.81 | 60 s |

Acknowledgments took so long because runs were always queueing. After the warm-up a rank took about 65
million values a second, and its cores were a third idle: the bottleneck is the network, at 260 MB/s in
and the replicas' traffic besides. The loss at 48 is consistent with each epoch waiting for the slowest
machine. The faults were rehearsed separately, on 12 ranks and 420 runs.
