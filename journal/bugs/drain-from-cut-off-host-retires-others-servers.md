# A drain from a cut-off host retired the others' servers

**How it showed.** The drain failed, as it should. But once the network was mended, the other two hosts had lost their
coordinators and etcd members for good.

**Found by.** Not recorded.

**Cause.** It retired those first, to get an etcd that could record the drain.

**Fix.** It only marks silent hosts as absent, which they deny when they are heard again. A rank is replaced only if the
leader says that this would help, which it never does in a minority. If most hosts are silent and yet keep their
heartbeats in a shared directory, the drain is refused.

**Test.** `test_a_drain_from_a_host_that_is_cut_off_does_no_lasting_harm` in
[test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
