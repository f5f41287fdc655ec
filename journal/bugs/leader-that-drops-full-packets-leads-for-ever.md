# A leader whose host dropped full-size packets led for ever

**How it showed.** The leader's host lost every packet of over 1,400 bytes, as with a wrong MTU. No map or status came from any
coordinator, though two healthy hosts stood by.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** A voter counted as heard if it had a connection. Small messages kept those, and the lease, alive.
And if etcd's own leader was on that host, no standby could renew its lease: etcd passes renewals on over new connections, whose
handshakes were lost, although short writes still succeeded.

**Fix.** The leader's greeting and heartbeats to ranks fill a packet, so they hear nothing on such a path, and vote it out. It also
[makes way](leader-with-half-voters-never-yields.md) if its entries reach no quorum. A coordinator whose renewal goes unanswered takes a
new lease, and moves its keys to that in one transaction. That host's ranks then kept their shards, since each new call renewed their
time of grace. It no longer does.

**Cost.** The leader sends each rank about 2 kB more a second. While renewals are slow, each coordinator writes to etcd twice a second.

**Test.** `test_a_leader_whose_host_drops_full_packets_makes_way` in
[test_partial_cuts.py](../../tests/audit/test_partial_cuts.py), and `MakingWay.*` in
[partial_cuts_test.cpp](../../tests/sim/scenarios/partial_cuts_test.cpp).
