# A drain down to one rank left only a damaged ledger

**How it showed.** One of two ranks had damage in `marks` that it had not found yet. The other was drained and deleted.
Within half a minute everything was killed, and etcd lost its data. The study could not start again.

**Found by.** A tester of damaged files.

**Cause.** [The copies that stay are reread](drain-keeps-the-damaged-copy.md), but the ledger was not.

**Fix.** A rank that is told to reread a shard rereads its ledger too, and says that it has done so only after both.
If the ledger is damaged, the rank starts again and fetches it, while the drain waits.

**Cost.** Such a drain reads the remaining rank's ledger once.

**Test.** `KeptValues.ADrainDownToOneRankLeavesASoundLedger`.
