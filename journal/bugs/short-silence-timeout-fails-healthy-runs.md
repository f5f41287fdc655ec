# Timeouts shorter than a heartbeat were accepted

**How it showed.** With `silence_timeout = "0.8s"` every run that computed was fenced. With `rank_timeout = "1ms"` the
study never moved.

**Found by.** The independent review of 0.3.0, in its review of the protocol.

**Cause.** A solver speaks once a second, and the leader looks ten times a second.

**Fix.** Less than 2 s and 0.1 s are refused, since no healthy process could meet them.

**Test.** `test_a_solver_that_only_computes_is_not_silent`, in `tests/system/test_blame.py`.
