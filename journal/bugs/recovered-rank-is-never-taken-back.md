# A rank that had recovered was never taken back

**How it showed.** In one seed a host was cut off for 3 s, and was shed. A minute after it had returned, the status still called it slow. The audit saw the same on busy machines.

**Found by.** The simulation, and the audit.

**Cause.** It had to pass three speed tests in a row, each within twice the best of eight by healthy ranks. Where the network's delay varies, a healthy
rank would seldom manage that. A test that was never sent, because a directive was just then queued on the link, also counted as failed.

**Fix.** The best of its last three times is compared with the healthy ranks' best, and the worst with their worst. Only a test that was sent can be failed.

**Test.** `Hosts.OneThatWasShedWhileCutOffIsTakenBackOnAnUnevenNetwork` and `ShedRank.ReturnsOnceItIsAsQuickAsItsBusyPeers`.
