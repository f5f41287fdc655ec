# A drain that had been given up took effect afterwards

**How it showed.** `quorra drain` was interrupted on a host that was cut off. When the link came back a moment later, a rank was drained all the same.

**Found by.** A test that failed about once in twenty runs, on a busy machine.

**Cause.** The request had been waiting in a leader that could not serve, which does not notice that its sender has gone.

**Fix.** A request to drain that came before the leader served is answered with 503, so only a sender that is still there repeats it.

**Cost.** One more round trip after a takeover.

**Test.** `test_a_drain_from_a_host_that_is_cut_off_does_no_lasting_harm`, in `tests/audit/test_dead_hosts.py`.
