# Raising `replicas` hid what a smaller quorum had published

**How it showed.** In the simulation, in two ways. Three of five voters published a run, with three replicas. Then one was down, two went back to old disks, etcd
forgot, and the high-water mark trailed. With `replicas = 4`, a leader took over without the run, although either figure bears the loss of two disks.
And two of three voters published a run while the third had no room, and the leader died as it acknowledged it. With `replicas = 3`, the next
leader showed maps without that run, until there was room.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** A leader asked whether the voters that it could not trust were a quorum by its own `replicas`. The leader that they had followed may have had fewer.

**Fix.** If a voter is absent, it and the forgetful must not be a quorum by two replicas. A read must meet every majority. At a standstill, the leader goes by the
number of holders in the published ledger, or by a bare majority if a `Commit` is among the entries in doubt.

We did not record `replicas` with the voters. That needs a new format, and the larger quorum would then be needed to lower it.

**Still open.** Disks that go back to before a raise look just like a study that has only now been edited, whatever the later ledger records. Two ranks became three, with three replicas.
Then the first two went back, with `witness/`, etcd forgot, and the third was down. The leader showed the old manifest, although only two disks were lost. A high-water mark that has not gone back prevents it.
To wait for the added rank instead would stop every study whose new rank fails before it has joined, and would not be enough. Hosts with their own directories that go back whole know nothing of the raise or of that rank, so no rule could make them wait. The guarantees say from when the new figure applies.

**Cost.** No format changes. With four replicas and five voters, the study waits if one is absent while two have yet to catch up, as it does with three. With three replicas on one host, one rank of three no longer shows maps.

**Still open.** Where no room can be set aside, and a disk that every quorum needs fills between an epoch's record and its `Commit`, a new leader shows no maps until there is room.
It cannot tell that from the second case above, where those maps would lack an acknowledged run. `ShortDisks.MapsAreShownThoughADiskThatEveryQuorumNeedsFillsJustBeforeACommit` is expected to fail.

**Test.** `RaisingThemDoesNotHideWhatASmallerQuorumPublished` and `FullRankDoesNotVouchForWhatWasPublishedWithoutIt` in
[change_of_replicas_test.cpp](../../tests/sim/scenarios/change_of_replicas_test.cpp), and `AllowsForTheSmallerQuorumsOfFewerReplicas` in
[voter_set_test.cpp](../../tests/unit/protocol/ledger/voter_set_test.cpp). `DisksFromBeforeARaiseAreExposedThoughTheMarkGoesBackToo` is expected to fail.
