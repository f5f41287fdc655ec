# Ten times as many ranks

**The problem.** Ten times Lockgate is 480 ranks and 7,680 shards, and our figures for it were extrapolated. `scripts/bench scaling` did start
480 ranks, but with only four shards each, and without faults. So we wrote `scripts/bench many-ranks`, which gives each rank its sixteen, ends a
run each second, and pauses one rank after another. All the figures here are single runs on one busy machine, at load averages of 100 to 280.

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

So on one machine it mostly frees the coordinator. What it gains on a network is untried, and one reader is still limited by its own link and disk.
If a firewall hides the ranks, a reader loses 12 s twice, and then goes through a coordinator as before.
