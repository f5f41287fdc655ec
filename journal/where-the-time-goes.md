# Where the time goes

**The question: at Lockgate's full size, with an error of 1 cm, how far is the study from the least time that it could take, and what do the machines do meanwhile?**

One machine cannot answer it. The study sends 1.3 TB, its servers keep several hundred GB, and its 300 runs have 19,200 solver ranks.
The smallest cluster that holds it is set by its disks, which have about 24 GB each: 44 servers of 2 cores. They stand in for three servers with large disks.

## At the true pace

This is one trial, on `c812b9fa`, with 12 solver machines of 8 cores, three heads and a viewer. [docs/evidence](../docs/evidence/lockgate.md) has its bars, and `bench/results/lockgate-uncapped.json` every figure.

| | |
|---|---|
| It took | 4,916 s |
| The limit | 4,090 s, so it took **1.2 times the limit.** The attempts computed for 1,227,000 s in all, dead ones included, and the study allows 300 at once. |
| Runs started: half, 90%, the last | 2,071 s, 3,743 s, 4,309 s |
| Runs acknowledged | 2,385 s, 4,062 s, 4,916 s. **The long tail is 854 s.** |
| Solver machines done | 4,574 s, 4,764 s, 4,911 s |
| `attach`: p99, longest | 2.2 s, 8.7 s |
| `send`, for a run's slowest rank: p50, p99 | 27 ms, 220 ms, in a step of 2.4 s |
| The acknowledgment: p50, p99 | 0.62 s, 1.9 s |
| A whole map: p50, p99 | 1.9 s, 15 s |
| The servers' cores, up to 90% | 10% in programs, 14% in the kernel, 2% waiting for the disk, 9% taken by their hosts, and 64% idle, waiting for runs to finish. Their disks were busy for 12% of the time. Each sent 13 MB/s. |
| The solvers' cores, up to 90% | 14% in programs, 5% in the kernel, 8% taken by their hosts, and 73% idle, since a synthetic solver sleeps out its time. Each machine sent 25 MB/s. |
| The solvers' time | 98.0% their own, 1.6% in `send`, 0.2% in `attach`, and 0.2% waiting for the acknowledgment |
| Why the last were last | **More work.** The last two were large floods of 761 and 837 s, for a median of 290 s, which began at 4,154 and 3,929 s. Three of the last ten were second attempts. None of the ten waited over 0.9 s for Quorra. |

So at this pace Quorra is not what the study waits for. Only starting the longest runs first would shorten it much, and then the early maps would be of the largest floods alone.

What is left is the price of the servers. This is the ranks' time by thread, up to 90%, beside what the same work takes [on one idle machine](binned-write-path.md#beside-the-last-release) with no viewers.

| ns a value | Here | Alone |
|---|---|---|
| Answering viewers | **9.3** | |
| The loop: the network, the cipher, staging, and the viewers' answers | 3.0 | 1.0 |
| Counting logs | 2.0 | 2.1 |
| Making and syncing records | 0.7 | 0.6 |
| Key exchanges, scrubbing and copies | 0.5 | |

- **Viewers cost more than the study.** One read in five was of a step that nobody watched, and such a read decodes its chain in the whole log. The ranks read 13.9 TB, and wrote 4.5. Short reads queued behind long ones.
  Since this trial, quick reads [go first](binned-reads.md), watched steps outlast a count, and a sample of 50 cells no longer counts whole strips. A first map is no cheaper.
- **The loop takes three times as long as on loopback.** We suspect the tunnel, and 44 ranks that each get a sliver of every run, but have not profiled it there.
- **The solvers' lost time followed their machines.** In ten-minute samples, `send` took 0.9% on the machine whose host took least from it, and 2.9% on the one whose host took most.
  The harness also let a rank compute its next step on the cores that its siblings needed, which has [since been changed](coding-in-the-solver.md). A rank's own work is about 1 ms a step.
- **Both long waits were boots.** On the one server that we looked at, the rank's process began 2.6 s after `quorra boot`, and had read its 32 shards 0.2 s later. That delay is probably the watch over a dead holder's lock, which safety rests on.
- **The disks were often short,** so logs were counted sooner than they would be on large ones. From a pilot, the plan gave 1,040 GB for the disk, which is 30% over the peak here, and 20 GB for the ranks' usual memory, which is about 40% under.

## As fast as it will go

**The second question: if the solvers take no time, what gives way first?** The same machines play the same 4,000 runs as fast as they can.

This is one trial, on `66732448`, with the 43 servers that were left, the same viewers, and no faults but the 205 attempts that die. All 4,000 runs counted once, and all 1,763 answers passed their checks.
`bench/results/lockgate-unpaced.json` has every figure.

| | |
|---|---|
| It took | 1,219 s, which is 3.3 runs or 3.2 billion values a second |
| The limit | 690 s, so it took **1.8 times the limit.** That is the solvers' own 65,900 core-seconds, over their 96 cores. The servers alone would allow 210 s, at the 4.7 ns a value of an idle machine. |
| Runs started: half, 90%, the last | 545 s, 986 s, 1,107 s |
| Runs acknowledged | 622 s, 1,056 s, 1,219 s. **The long tail is 163 s.** |
| Solver machines done | 1,188 s, 1,204 s, 1,218 s |
| A run's computing and sending: p50, p99 | 25 s, 78 s |
| The acknowledgment: p50, p99 | 55 s, 124 s. Runs queue there, since 300 go at once. |
| A whole map: p50, p99 | 3.7 s, 15 s |
| The servers' cores, up to 90% | 22% in programs, **37% in the kernel,** 3% waiting for the disk, 17% taken by their hosts, and 22% idle. Their disks were busy for 25% of the time. Each sent 67 MB/s. |
| The solvers' cores, up to 90% | 51% in programs, 17% in the kernel, 9% taken by their hosts, and 23% idle, waiting for acknowledgments. Each machine sent 188 MB/s. |
| Why the last were last | **A slower machine.** Its host took 23% of its time, its runs computed for 61 s where the others' took 18 to 30, and it ended 14 s after the next. The last ten runs each waited 83 to 102 s for their acknowledgments. |
| The servers' price | 7.5 ns a value, viewers included; 60 GB of memory; 886 GB of disk |

Of the ranks' 7.0 ns a value up to 90%, the loop took 2.6, counting 2.1, viewers 1.2, and records 0.8. So viewers cost about half as much each second as in the first trial. The code and the pace both differ, so we cannot say what each gave.

## What stands in the way

1. **Under overload, Quorra does its work twice.** The solvers sent 2.6 TB, where the paced study sent 1.3 TB for the same runs. We suspect that staged runs are evicted and sent again, but did not record the evictions.
2. **Busy ranks are taken for slow ones.** With no fault, ranks were shed 25 times, and shards moved 1,193 times. The servers sent each other 3.5 TB, for 2.5 in the paced study with its eight faults. They wrote 6.2 TB, for 4.5.
   When every rank is busy, moving a shard only adds work. [Both points have since been traced and mended](saturation.md).
3. **The network costs more than the arithmetic.** The ranks' processes took 27% of their machines' cores, and everything else took 32%, which we suppose is chiefly the tunnel. Mending the first two points should cut the solvers' bytes by half, and the servers' by about a third.
4. **A first map reads its whole chain in the log.** At the true pace that made viewers half of the servers' cost, and made the slowest maps take 25 s.

[Saturation](saturation.md) has since mended the first two points. [Three servers](three-servers.md) have a table of their own, and what stands in the way there.

## Held to 24 cores and 96 GB

**The third question: with the reads, the disk's peak and overload mended, does the whole study keep its guard rails when its servers have only what three small ones have?**
The first trial's servers were held to no limit, and its solvers' lost time followed their crowded machines. So each of the 44 servers now gets half a core and 2 GB, page cache included, and the three heads share the rest.
The solvers get 16 machines in place of 12. The disks still set the number of servers.

This is one trial, on `b932baa4`, with nine faults. `bench/results/lockgate.json` has every figure. All 4,000 runs counted once, and all 7,818 answers passed their checks.
A second, smaller study ran on other machines of the same pool for a quarter of an hour, twice, and we made 129 small reads of our own to find the slow ranks.

| | |
|---|---|
| It took | 4,972 s |
| The limit | 4,090 s, as before, so it took **1.2 times the limit.** |
| Runs started: half, 90%, the last | 2,092 s, 3,782 s, 4,356 s |
| Runs acknowledged | 2,411 s, 4,107 s, 4,972 s. **The long tail is 865 s.** |
| Solver machines done | 4,662 s, 4,805 s, 4,970 s |
| `attach`: p99, longest | 3.0 s, 9.6 s |
| `send`, for a run's slowest rank: p50, p99 | 24 ms, 312 ms |
| The acknowledgment: p50, p99 | 0.82 s, 3.2 s |
| A whole map: p50, p99 | 5.5 s, 13 s |
| The servers' cores, up to 90% | 10% in programs, 14% in the kernel, 1% waiting for the disk, 9% taken by their hosts, and 66% idle. Their disks were busy for 13% of the time. Each sent 18 MB/s. |
| A rank's half core | 0.14 for viewers, 0.06 in its loop, 0.04 counting, and 0.02 for all else. The median server was throttled in 48% of its periods, and its loop waited for a core for 23% of the time. |
| The solvers' cores, up to 90% | 11% in programs, 4% in the kernel, 12% taken by their hosts, and 74% idle |
| The solvers' time | 97.7% their own, 1.8% in `send`, 0.2% in `attach`, and 0.3% waiting for the acknowledgment |
| Why the last were last | **More work.** The last two were floods of 836 and 774 s, which began at 3,972 and 4,197 s. None of the last ten waited over 0.8 s for Quorra. |

**The answer is no.** The study kept its pace and its promises, in 12 of its 24 cores on average, but every wait was longer than without the caps, and no process was ever killed for memory.

- **Watched maps were not kept.** A watched page took 0.5 s at run 200, 1.8 s at run 500, and about 5 s from run 800 on, which was nearly as long as a first one. The ranks read 25 TB, about what first maps alone would need.
  Watched strips get only the staging budget that runs leave. The cap made that budget 313 MB, runs held about 240, and three maps need about 100 once their histograms have widened. That is arithmetic, and no trial has confirmed it.
  The ranks' peaks were only 0.7 GB of their 2, so the memory was there. Runs that their solvers still hold should give way to watched maps. We did not change that, for want of time to try it at this size.
- **A wrong guess.** We first blamed the rule by which a first map may displace a watched one that has been idle for 10 s. It would explain a fifth of the misses at most.
- **The slowest capped machine set every map's time.** One shard's page took 0.1 to 0.2 s from most ranks, and 2 s from two of them. The busiest rank used 0.47 of its half core, and the median 0.3.
- **A quota ignores priorities.** Readers' threads have a low priority, which protects the loop on whole cores. Under a quota they use it up, and the loop is stopped with them.
  Ranks were shed 102 times, and shards moved 5,254 times. We suppose that this is why the disk's peak was 873 GB, where we had projected 680.
- **More solver machines did not help.** `send` took 0.85 to 1.5% on the twelve machines whose hosts took under a tenth of their time, and 2, 3.2, 4.1 and 5.2% on those that lost 13 to 27%.
  Even the best machine would only just meet the bar of 1%.
