# Acknowledging runs while the shards load

**The problem.** After a restart of all ranks, nothing was acknowledged until every shard had loaded: 14 s at 8 million series with `error = 2` on four cores, and an estimated two minutes at Lockgate's size.
That was by design. Handing runs off to loading ranks [had once stalled a busy study for minutes](shedding-storm.md#a-recovery), so a recovery forbade handoffs.

**The design.** Nothing changed in the ledger, or in what counts as a copy. Any rank could already keep a handoff, whether or not it was loading, and the Spin model already lets any rank do so at any time.
The old stall came from handing off *without limit*: the handoffs took the processors from the loads, filled the keepers, and left them shut until every shard had caught up.
So a recovery now [rations handoffs](../docs/internals/protocol.md#a-restart-that-leaves-no-slack), and lasts until the shards have folded them.
