# A new leader ended a long export

**How it showed.** About 45 s after a failover, an export failed with "epoch 2 is no longer kept".

**Found by.** A model-run test of the readers.

**Cause.** A new leader knows no pins, and waits 30 s to hear of them. The export renewed its own every 150 s, and only between blocks.

**Fix.** One thread renews it every 5 s, from the snapshot to the end, as Python does.

**Cost.** One small request every 5 s.

**Test.** `test_a_long_export_outlasts_a_change_of_leader`.

## Again, when the reader could not renew

**The symptom.** An export failed with "epoch 2 is no longer kept", 45 s after the leader was killed. The test starves the export of processor time, and had passed in earlier runs.

**The cause.** A snapshot is pinned for ten minutes, but only the leader knew that. Ranks kept an old leader's pins for 30 s, and counted on the reader to renew them with the new leader by then.
A reader that is suspended, or starved, cannot do so. Inherited pins also came last in the order, so that viewers' brief pins could displace them.

**The fix.** A directive says which of its pins outlast a brief one, and for how long. Each rank keeps those for that long after a change of leader, ahead of brief pins, and a further change does not renew them.
The leader tells the ranks of such a pin at once. A rank that restarts still forgets what it inherited, so readers go on renewing.

**The test** is `Reading.PinThatNobodyRenewsOutlastsChangesOfLeaderAndThenEnds`, in the simulation.
