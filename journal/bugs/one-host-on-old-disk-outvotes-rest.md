# One host on an old disk lost acknowledged runs

**How it showed.** A study had three ranks on one host and one on another. The first came back from a snapshot of its
disk, and the study served 6 of its 12 acknowledged runs. On three hosts it also took one that had been off meanwhile.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** Quorums counted ranks, and doubted `replicas` - 1 of them. But a host's ranks share a disk, and go back
together. The shards had a like hole: while the other hosts were down or shed, both copies went to one host, and runs
were acknowledged on them. The simulation and the model only ever struck single ranks.

**Fix.** What may be lost at once is `replicas` - 1 ranks, or one host. A quorum spans two hosts, and is safe only if
the absent voters, with the restarted ones of any one host, are no quorum. One host is never a quorum, so a study
resumes once every voter is back. A commit waits for the second host, no shard moves off it, and its last rank is not
shed, unless it is drained. Doubting by host alone would have kept unequal hosts from ever resuming after a power cut.
One voter for each host would have made every acknowledgment wait for those ranks.

**Cost.** A study on two hosts needs both, and a slow one sets its pace. On three hosts, a power cut from which one
never returns needs `quorra drain` or `--replace`. No safe rule avoids that, since it looks just like this bug. `drain`
now starts the dead ranks elsewhere by itself. Five older tests expected one host of two to go on. They now have a third
host, or expect the wait.

**Test.** `Hosts.OneOfTwoOnAnOldDiskWaitsForTheOther` and `Hosts.OneOnAnOldDiskAndOneLeftBehindWaitForTheThird`.
`VoterSet.IsSafeExactlyIfNoToleratedLossHidesAQuorum` holds the rule against its definition. The seeds and the ledger's
model now strike whole hosts.
