# A host that was replaced while only cut off gave stale answers

**How it showed.** Of two hosts, the one with etcd was cut off, and was replaced as the status advised. It went on
answering, with 7 runs when 17 had been acknowledged.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** A read needed only enough voters to meet every quorum, which one of two does. But a person cannot tell a dead
host from a silent one, and the replacement made a quorum without it.

**Fix.** A read needs echoes from two hosts, wherever quorums span two.

**Cost.** One host of two no longer shows maps while the other is away.

**Test.** `Hosts.OneOfTwoShowsNothingOnceItMayHaveBeenReplaced`.
