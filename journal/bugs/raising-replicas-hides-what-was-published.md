# Raising `replicas` hid what a smaller quorum had published

**How it showed.** In the simulation, in two ways. Three of five voters published a run, with three replicas. Then one was down, two went back to old disks, etcd
forgot, and the high-water mark trailed. With `replicas = 4`, a leader took over without the run, although either figure bears the loss of two disks.
And two of three voters published a run while the third had no room, and the leader died as it acknowledged it. With `replicas = 3`, the next
leader showed maps without that run, until there was room.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** A leader asked whether the voters that it could not trust were a quorum by its own `replicas`. The leader that they had followed may have had fewer.

**First fix.** Every leader allowed for others that might have had fewer replicas. That left two cases open. Two ranks became three, with three replicas; then the first
two went back, with `witness/`, etcd forgot, and the third was down, and the leader showed the old manifest. And where a disk that every quorum needs filled between an
epoch's record and its `Commit`, a new leader showed no maps, since it could not rule out a smaller quorum.

**Fix.** [Each voter set has its own figure](../replicas-in-the-ledger.md), so nothing is guessed, which mends the second case. For the first, a host's copy of the definition
says which entry published it, and counts as a high-water mark. Any copy that survives on the leading host exposes the old disks.

**What is left** is [a limit](../../docs/reference/limits.md#disks-that-go-back). If everything that knew of the raise has gone back or is off, the disks are those of a
study that was never raised and lost power, which must resume. To wait for the added rank would stop every study whose new rank fails before it has joined, and hosts
that go back whole know nothing of that rank anyway.

**Test.** [change_of_replicas_test.cpp](../../tests/sim/scenarios/change_of_replicas_test.cpp), and `ShortDisks.MapsAreShownThoughADiskThatEveryQuorumNeedsFillsJustBeforeACommit`.
