# A leader whose host dropped full-size packets led for ever

**How it showed.** The leader's host lost every packet of over 1,400 bytes, as with a wrong MTU. No map or status came from any
coordinator, though two healthy hosts stood by.

**Cause.** A voter counted as heard if it had a connection. Small messages kept those, and the lease, alive.

**Fix.** A voter counts only if the leader's entries reach it. The leader then
[makes way](leader-with-half-voters-never-yields.md) as for any other lack of a quorum.

**Test.** `test_a_leader_whose_host_drops_full_packets_makes_way` in
[test_partial_cuts.py](../../tests/audit/test_partial_cuts.py), and `MakingWay.LeaderWhoseLinksCarryEverythingButEntries` in
[partial_cuts_test.cpp](../../tests/sim/scenarios/partial_cuts_test.cpp).
