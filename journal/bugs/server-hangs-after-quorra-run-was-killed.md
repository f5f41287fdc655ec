# `quorra server` hung after `quorra run` was killed

**How it showed.** It started a supervisor every five seconds, and each stopped at once.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The roster still said that the servers should last as long as that `quorra run`. `quorra server` overruled
only an order to stop.

**Fix.** It orders the servers up whenever its supervisor would otherwise not be wanted.

**Test.** `test_server_does_not_hang_after_quorra_run_was_killed`.
