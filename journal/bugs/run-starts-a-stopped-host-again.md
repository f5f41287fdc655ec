# `quorra run` starts a host again that `quorra down --host` has stopped

**How it showed.** Under `quorra run --hosts`, `quorra down --host n02` said that the host's nodes were stopped, and exited with 0. Within seconds they were running again.

**Found by.** A tester of the operator's tools.

**Cause.** `quorra run` restarts the supervisor of each of its hosts that has not been drained. The stop of one host leaves no order, so it looks like a crash.

**Still open.** The command now warns if it sees that a `quorra run` is going on, and the guide says so too. A mend needs an order in the roster that only a boot takes back.
Until then, drain the host, or stop `quorra run` first.

**Test.** `test_a_host_that_down_calls_stopped_stays_so_under_a_run`, in `tests/audit/test_known_issues.py`, checks the warning, and is then expected to fail.
