# A leader that had missed a rise of `replicas` went back to one copy

**How it showed.** Hosts had their own directories, and one had a full disk when `replicas` was raised from 1 to 2. The status said "fully replicated". Later that host's
coordinator was elected, and left shards with one copy. The loss of one disk then lost 100 acknowledged runs.

**Found by.** A tester of the servers.

**Cause.** The ledger does not have `replicas`. Each coordinator reads it from its own host's roster, which could not store the new file.

**Fix.** Coordinators note in etcd the newest version of the file that they have had, with its `replicas`. One that has an older version and a lower number resigns, and does
not bid. They all remember the note, and write it again if etcd loses it. A stale number that is higher only keeps more copies, so it may lead.

A host that returned with an empty disk also went by its invitation's `replicas`, and was refused for want of another copy. It now goes by the newest file.

**Cost.** One more key in etcd. If only stale coordinators are left, the study waits, and says why.

**Test.** `test_a_leader_that_missed_a_rise_of_replicas_makes_way`, in `tests/audit/test_revisions.py`.

**Still open.** The note is on no disk that outlasts a restart of every host, since etcd then begins again without its data. A stale coordinator may then lead until another has
written the note. In a trial with the other coordinator paused, it left a lost host's shards with one copy, and acknowledged a run. The copies were made again once the other
resumed. `test_a_coordinator_that_missed_a_rise_of_replicas_does_not_lead_after_a_power_cut`, in `tests/audit/test_known_issues.py`, is expected to fail.
