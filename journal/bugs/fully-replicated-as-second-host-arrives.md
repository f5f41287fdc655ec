# The status said "fully replicated" as a second host arrived

**How it showed.** In half of its variations, a scenario saw a second host in the status, and "fully replicated". It had a run acknowledged, and rolled
back the first host. The run was lost.

**Found by.** The simulation.

**Cause.** The status shows a rank as soon as it calls, but only those in the ledger counted as a second host. Nor did the voters have to span hosts,
while the newcomer had yet to catch up.

**Fix.** Every rank that the status shows as connected counts, and both the shards and the voters must span hosts.

**Test.** `Hosts.StatusThatShowsASecondHostSaysThatAllIsWellOnlyOnceItIsNeeded`.
