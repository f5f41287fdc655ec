# With one replica, a drain left only a damaged ledger

**How it showed.** Of two ranks with `replicas = 1`, one had damage in its ledger that it had not found yet. The other was drained,
and took the only sound copy with it.

**Found by.** A developer, reading, and then a test.

**Cause.** [The ledger was reread](drain-keeps-the-damaged-ledger.md) only before a move that drops copies. With one replica every move makes a new one.

**Fix.** A rank that takes a shard's only copy from a draining rank rereads its ledger first.

**Cost.** With one replica, a drain has the ledgers of the ranks that take its shards read again.

**Test.** `KeptValues.ADrainWithOneReplicaLeavesASoundLedger`.
