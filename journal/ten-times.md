# Ten times as many ranks

**The problem.** Ten times Lockgate is 480 ranks and 7,680 shards, and our figures for it were extrapolated. `scripts/bench scaling` did start
480 ranks, but with only four shards each, and without faults. So we wrote `scripts/bench many-ranks`, which gives each rank its sixteen, ends a
run each second, and pauses one rank after another. Until [the last section](#on-forty-machines), the figures are single runs on one busy machine, at load averages of 100 to 280.

## The leader

**The first trial collapsed.** We had expected the steady cost of a step to be the wall, since a step looks at every shard. The wall was instead
the choice of backups, which runs only when something changes. It weighed every rank for every shard, and found each of them in several maps by
name. Founding the study stalled the leader for 3.7 s, and ranks hung up on it. Once the machine was short of time, stalls of up to 9 s cost it its
lease, and each new leader began with the same calculation. Four takeovers followed within 45 s.

The chooser now numbers the ranks, and passes over a shard whose backup is already as good as any can be. The leader finds ranks by a hash, and the
ledger keeps each rank's list of shards, so a rank no longer searches all 7,680 after each event. With those changes the same study ran to its end,
and every answer was right:

| 480 ranks, 75 runs | Idle | Calm | With one rank paused |
|---|---|---|---|
| The coordinators' cores | 0.33 | 0.46 | 0.52 at most |
| A rank's cores | 0.003 | 0.014 | |
| The slowest acknowledgment | | 1.6 s | 3.7 s |

A step still takes time in proportion to the shards. An incremental leader, which looks only at the shards whose reports changed, would
save most of that half core. We did not build it: each rule would need a second form, and half a core is a 4,000th of what 480 ranks have.

**Every rank still syncs every entry of the ledger,** a few times a second. That cost does not grow for any one rank, and all of a rank's syncs together were
1.1% of its time [at Lockgate's share](by-the-second.md). A committee of voters would save it, but the ledger would no longer be on every disk that it describes.

A supervisor reread the whole roster every 5 s, in case a file server hid a change. That period now grows with the roster. We did not measure it on many hosts.

## Flows

A run's sender holds one block of shards, and needs a flow to each rank that is primary of any of them. Shards used to be sent back to the rank where they
began. That does nothing once this rank has left for good, and a newcomer took its share from wherever it could.

The rule is now to **gather each block on as few ranks as possible, wherever that is.** A shard moves to a rank that has more of its block, in exchange
for another if need be, whenever the sum of the squares of the shares grows. Going home is one case of that, so the old rule went. From 48 ranks, with the
changes in random order and the balance restored after each:

| Ranks lost, and joined | Ranks at the end | A run's flows, going home | Gathering | Shards moved for balance, going home | Gathering |
|---|---|---|---|---|---|
| 12, 12 | 48 | 93 | 48 | 1,045 | 1,332 |
| 48, 48 | 48 | 285 | 48 | 3,711 | 6,046 |
| 12, 0 | 36 | 216 | 76 | 186 | 626 |
| 24, 0 | 24 | 353 | 48 | 315 | 2,124 |
| 0, 12 | 60 | 189 | 96 | 524 | 601 |
| 0, 48 | 96 | 411 | 96 | 1,715 | 2,136 |

The price is more copying in the background, most of all when a study shrinks. Cutting the mesh afresh into equal ranges would bound the flows with no
search, but it moves about half of all shards at every change.

## Large reads

Every value of an export passed through one coordinator, and at ten times Lockgate one map is over the limit of its answers. We considered three ways round it.

- *An HTTP server in each rank* would serve browsers too. But every client would have to learn to retry among a shard's holders.
- *A reader in the solver's library,* for Python to call, would need a C interface to selections, and would enlarge what solvers link.
- **Run the coordinator's own gatherer in the reader's process.** The leader says only which proposal an epoch is, and who holds each shard. A rank
  answers from exactly that state or not at all, so a stale list of holders does no harm. An export does this in each of its threads, and Python starts the
  `quorra` program for a read of over 16 MB. We chose this, because it adds no rule.

With 8 ranks and 8 million cells, over loopback:

| | Through the coordinator | From the ranks |
|---|---|---|
| An export of 1.5 GB, three times | 3.5 to 5.2 s | 2.6 to 2.9 s |
| The coordinators' CPU time for it | 1.6 to 3.0 s | 0.1 s |
| A map of 160 MB in Python, four times | 0.53 to 1.27 s | 0.54 to 0.69 s |

So on one machine it mostly frees the coordinator. What it gains on a network has not been compared, and one reader is still limited by its own link and disk.
If a firewall hides the ranks, a reader loses 12 s twice, and then goes through a coordinator as before.

## On forty machines

One machine has one host, and a network that costs almost nothing. So we put twelve ranks on each of 40 machines, and struck ranks and whole
machines in turn. [The evidence](ten-times.md#the-last-trial) has the last trial. These were the walls, in the order in which we met them.

| What went wrong | What changed | Commit |
|---|---|---|
| A silent host was replaced by spares only after every other had had four turns to call it, which is seven minutes with a hundred hosts. | Whoever gets no answer calls again at once, and asks round. | `eb87572` |
| Backups were spread over ranks, but not over hosts. One host would have inherited 118 of a failed host's 192 primaries, and 12 of a failed rank's 16. | It inherits at most 8, and 4. | `90f5c47` |
| While a host was out, the leader asked every rank about every handoff, and compared names to choose each keeper. It stalled until it lost its lease. | In the simulation such a step takes 25 to 31 ms, where it took 67 to 73. | `ce5ba5e` |
| A commit waits until every rank knows of each move. A returning host's hundreds of moves were ready one by one, and kept runs waiting for seconds. | Moves take turns with commits. A scenario has 7 to 13 entries between two commits, and 17 to 104 without turns. | `7a1bb8a`, `00f9e37` |
| After every move, each rank sent the whole list of routes to each of its hundred senders. | A rank sends only the routes of the sender's block. | `79e9887` |

**The routes were the last cost that we found to grow with the square of the ranks.** The symptom was a queue of up to 18 finished runs, of which each epoch
mostly committed only one, for as long as shards were moving. We first blamed the turns, and wrote a rule to make moves wait for the whole queue. But a
rank's machine was sending 20 to 50 MB a second while shards moved, where a calm one in the study of 48 ranks sent 5. The runs that had to be sent again to new primaries were
competing with the news of those primaries. We dropped the new rule, shortened the news, and struck the same faults at the same times:

| | Whole lists, stopped after 324 runs | A block's routes, 600 runs |
|---|---|---|
| Wait for the acknowledgment: p50, p99 | 2.2 s, 26 s | 1.7 s, 8.2 s |
| Sent by the ranks' machines, for each run | 980 MB | 400 MB |
| Attempts lost | 12 | 0 |

**The twelve lost attempts were all on one solver machine,** whose network collapsed for 90 s. It went from 7,000 connections to 22,000, and
counted nearly nine times as many TCP timeouts as any of the others. Its runs could not reach a coordinator, so they were given up as silent, and no answer was wrong. We believe that
the routes began this and that redialling kept it up. It did not recur, but one trial does not show that it cannot. The leader also lost its
lease twice in that trial, and not in the second.

**What is left** is that the target of 3 s is missed after a blow to a whole machine. [Absent hosts](absent-hosts.md) has since dealt with the last two of these.

- *A slow link is worse than a dead one.* The ranks behind it are judged one by one, and some go down and come up again several times. Each change
  makes the leader choose targets and voters afresh. In one case the machine's ranks were still being shed nine seconds after the first. They could be judged together, as a host.
- *Every move costs the waiting runs a round with all the ranks.* The trial had nearly 20,000 moves, since a machine that is out for 15 s gives
  away all its shards and then takes them back. While five runs or more were waiting, an epoch still committed only 2.4 of them.
- *The leader has little to spare.* Its step looks at every shard, and took half of its time in the first trial's profile. It shared two cores with etcd and the network's tunnel.

## The last trial

On 5 January 2027, 480 ranks ran on 40 virtual machines of 3 cores. They took 600 runs of 20 million cells and 4 steps, about one a
second, with `error = 2`. One fault followed another throughout, and 96% of the status reports showed some trouble. **Every answer that
was checked was right, and no run was lost, but acknowledgments missed their target.**

Beside it ran 48 ranks on four such machines, with a tenth of the cells and of the faults. Each column is one trial, of commit `00f9e37` with the change of
`79e9887` ([all figures](../bench/results/ten-times.json), [how to repeat it](../bench/machines/README.md#ten-times-the-ranks)).

| | 480 ranks | Target | 48 ranks |
|---|---|---|---|
| Violations, runs lost, and cells outside the stated error | 0 | 0 | 0 |
| Wait for the acknowledgment: p50, p99 | 1.7 s, **8.2 s** | p99 at most 3 s | 0.25 s, **4.1 s** |
| Solvers' time lost, in runs of only 30 s | 10% | | 2.1% |
| The coordinators' cores | 0.66; 0.83 in the worst minute | under 1 | 0.16 |
| The longest wait for a whole map | 8.0 s | at most 30 s | 5.7 s |
| A whole map (400 MB, or 40), p50 | 3.0 s | | 0.48 s |
| Server CPU for a value | 308 ns | | 302 ns |

| The last fault before the acknowledgment | Times struck | Runs | Of those, over 3 s | Longest wait |
|---|---|---|---|---|
| A rank paused for 15 s | 16 | 255 | 35 | 8.2 s |
| A rank killed | 5 | 27 | 6 | 8.0 s |
| A machine's link slowed to 20 Mbit/s for 15 s | 10 | 142 | 49 | 9.3 s |
| A machine without power for 15 s, losing unsynced writes | 7 | 140 | 9 | 8.0 s |
| A machine cut off for 15 s | 2 | 31 | 5 | 4.4 s |
| The leading coordinator killed | 1 | 5 | 3 | 6.0 s |

The long waits in the first two rows came after other faults. Each of the 107 runs that waited over 3 s was waiting within 30 s of a blow to a
whole machine or to the leader. The 147 runs that were further from one waited 1.2 s at the median, and at most 2.99 s.
[The journal](ten-times.md#on-forty-machines) has the causes, and an earlier trial that lost 12 attempts.

**This tests the number of ranks, not the volume of data.** A rank had a 120th of its share of Lockgate, so most of a value's cost here is what
a rank spends however little it holds. Compare the two costs only with each other. The machines were shared, with a tunnelled network, and their speeds vary.

The rest is extrapolation. With ten times the cells, each sending MPI rank would keep 600 MB, which is within its default budget but no
longer small. Ten times the runs is mostly a matter of time: the ledger grows to about 60,000 entries, which a new leader reads in 2 to 3 s.
