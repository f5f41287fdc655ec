# The high-water mark could trail the growth of a study

**How it showed.** A study grew from one host to two, was fully replicated, acknowledged a run, and lost its power, all
within a second. The first host's ranks came back on disks from just before. They served alone, without that run, although
the loss of one host is tolerated.

**Found by.** Not recorded.

**Cause.** Voters that are all on one host, or fewer than `replicas`, know of no others when they go back. Only the mark can
stop them, and it was raised once a second.

**Fix.** A voter set that outgrows such voters is published only once the leader's mark has reached it, as the founding is.
At any other time a quorum remembers, so the mark may trail.

**Cost.** One synced write when a study grows. If `witness/` cannot be written just then, maps wait too.

**Test.** `Hosts.OneThatGoesBackJustAfterTheStudyGrewWaitsForTheOthers`.
