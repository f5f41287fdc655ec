# Acknowledging runs while the shards load

**The problem.** After a restart of all ranks, nothing was acknowledged until every shard had loaded: 14 s at 8 million series with `error = 2` on four cores, and an estimated two minutes at Lockgate's size.
That was by design. Handing runs off to loading ranks [had once stalled a busy study for minutes](shedding-storm.md#a-recovery), so a recovery forbade handoffs.

**The design.** Nothing changed in the ledger, or in what counts as a copy. Any rank could already keep a handoff, whether or not it was loading, and the Spin model already lets any rank do so at any time.
The old stall came from handing off *without limit*: the handoffs took the processors from the loads, filled the keepers, and left them shut until every shard had caught up.
So a recovery now [rations handoffs](../docs/internals/protocol.md#a-restart-that-leaves-no-slack), and lasts until the shards have folded them.

## What was tried

The study has a million cells, `error = 2`, eight solvers that never pause, and four ranks on four cores of a busy machine. All its ranks were killed. Each row is one trial, and all have [the quick start](quick-start.md).

| Rule, at 8 million series | Longest gap | Until no shard was late | Runs acknowledged by then |
|---|---|---|---|
| No handoffs | 14.7 s | 14 s | 4 |
| A ration, spent as it is earned | 1.7 s | 52 s | about 90 |
| **A ration, saved up for 3 s once it has run out** | 4.2 s | 20 s | 28 |
| The same, while the disk was so busy that ranks took up to 4.5 s to start | 6.0 s | 29 s | about 40 |

**Wrong guess: that an even ration is best.** It made an epoch of each run, and every epoch costs a late shard a pass over its state. The study usually counts five runs a second, so the second row lost twice as much time as the first.
Now the runs of a ration are released together, and a proposal waits up to a second for the rest of them.

With half of the ranks killed, the gap was 5.0 s before and 5.4 s after. At 2 million series it was 1.0 s for half of the ranks, and 2.6 s for all. So the gap does grow between these sizes, because the smaller study's loads end sooner than
the ration's pauses do. Those pauses are 3 and 5 s at any size.

**Ranks without time to spare.** In `tests/reported/test_restarts.py`, eight ranks have 6% of a core each, and 100 runs are under way. With one, four or all of them killed, a batch of 200 runs was delayed by 14, 40 and 54 s, where a restart with no load took 36 s. A second trial of each gave 16 to 44 s. Nobody was shed.

**Slots went to whoever called first.** A restarted rank gave its staging to the first solvers that reached it, although it could take none of their values yet. So each rank held other runs, and the first epoch had only those eight for which all ranks make room.
A rank now gives no slots until one of its shards has loaded.

**A finished load was no progress.** On a machine with a load of 140, that test shed a restarted rank after 26 s, although it had just loaded ten shards. A loaded shard leaves the list that `CopyWatch` follows,
and a small shard is never seen half loaded. Its finishing now counts.

## What stays

`Recovery` stays, since it says when to ration. So do both judges of slow ranks: `Lateness` decides within a second which copy a run goes without, and the `Shedder` decides over many seconds which rank loses its shards. Rationing replaces neither.

## Open

- The ration bounds the time between acknowledgments, and not each run's wait. A saturated study gets one run every 5 s, so most of its runs still wait for the loads.
- A study whose handoffs would need more than half of the time, or more than the keepers' room, slows down too. Lockgate with `error = 2` has not been restarted in this way.
- On that overloaded machine, one trial shed a rank 100 s after all had restarted, when the recovery was over. Two later trials there shed healthy ranks that had not restarted, and took seven minutes for the usual four. We traced none of these, and do not know whether the old rule did the same. [A later entry](saturation.md) traces why busy ranks were shed.
- A load that shows no progress for 26 s is still taken for a stuck one, and its rank is shed.
- One trial of those slow ranks once acknowledged nothing for 75 s, and no log of it was kept. Under the old rule, any load of that length did so, as did a load that was given up and begun again by heirs. We have not seen it again.
