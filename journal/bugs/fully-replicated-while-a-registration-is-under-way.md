# The status said "fully replicated" while a rank's registration was under way

**How it showed.** A rank returned just as its stand-in was being registered, and etcd was slow. The status said that all was well. Another host was then taken away, and the study waited for it.

**Found by.** The simulation, in variation 3 of `Hosts.RankThatReturnsAsItsStandInIsRegisteredGetsItsVoteBack`.

**Cause.** The ledger still named the first process, so it seemed to have its vote. The entries that would take that away and give it back were yet to come.

**Fix.** `fully_replicated` waits until every registration that the leader has begun is published.

**Cost.** It comes one entry later after a rank has restarted.

**Test.** That scenario, with `SCENARIO_VARIATION=3`.
