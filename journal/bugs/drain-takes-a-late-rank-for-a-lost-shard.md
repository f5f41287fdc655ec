# A sound drain failed, because a rank was late to call the new leader

**Found by:** `test_the_leaders_host_can_be_switched_off_once_it_is_drained`, which failed once in CI.

**How it showed.** The drain of the leader's host exited with 2, and said that a shard had no copy. Both of its holders were running.

**Cause.** [The check for missing shards](drain-succeeds-while-shards-are-missing.md) looked once, as soon as the new leader served. A leader serves once most ranks have called, and both holders of a shard can be among the rest. We read this from the code: the new leader's log of that failure was cut off.

**Fix.** The drain has one wait, for a leader that serves and has found every shard.

**Test:** `test_a_drain_waits_for_a_rank_that_is_late_to_call_the_leader`, in `tests/system/test_drain.py`.
