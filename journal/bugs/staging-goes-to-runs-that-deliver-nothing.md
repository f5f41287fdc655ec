# Staging went to runs that delivered nothing, and was taken from one that did

**Found by:** a model-run stress test.

**How it showed.** Sixteen finished runs on a machine that could not reach the ranks stopped all others. And at the least memory, a run that needed 8 s to send never counted.

**Cause.** Ranks gave slots to sealed runs that had no sender. The leader inferred a stall from 4 s without a whole run, though values were arriving.

**Fix.** A rank gives a new slot only to a run that has called it. Ranks report the parts that they have staged for sealed runs, and the queue is not rotated while those grow. That is a new field, so the protocol is 14.

A single frame that takes over 4 s still looks like a stall.

**Tests:** `Staging.*` in `tests/sim/scenarios/stalls_test.cpp`; `test_runs_that_cannot_reach_the_ranks_do_not_stop_the_others` and `test_a_run_on_a_slower_link_is_acknowledged_at_the_least_memory` in `tests/reported/test_stress.py`.
