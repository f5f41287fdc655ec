# A leader that had missed a rise of `replicas` went back to one copy

**How it showed.** Hosts had their own directories, and one had a full disk when `replicas` was raised from 1 to 2. The status said "fully replicated". Later that host's
coordinator was elected, and left shards with one copy. The loss of one disk then lost 100 acknowledged runs.

**Found by.** A tester of the servers.

**Cause.** The ledger did not have `replicas`. Each coordinator read it from its own host's roster, which could not store the new file.

**First fix.** Coordinators noted in etcd the newest version of the file that they had had, with its `replicas`, and one with an older version and a lower number
did not lead. But the note was on no disk that outlasts a restart of every host. In a trial with the other coordinator paused, a stale one led, left a lost host's
shards with one copy, and acknowledged a run.

A host that returned with an empty disk also went by its invitation's `replicas`, and was refused for want of another copy. It now goes by the newest file.

**Fix.** [The figure is in the ledger](../replicas-in-the-ledger.md), which every leader learns as it takes over.

**Cost.** A new format.

**Test.** `test_a_leader_that_missed_a_rise_of_replicas_makes_way` in
`tests/audit/test_revisions.py`, `tests/audit/test_changing_replicas.py`, and `ChangeOfReplicas.CoordinatorsThatMissedARaiseKeepAllTheCopiesAfterAPowerCut`.
