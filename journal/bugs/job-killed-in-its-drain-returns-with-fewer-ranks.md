# A job that was killed in its drain returned with fewer ranks

**How it showed.** `quorra server --foreground` was killed after its ranks had retired, but before its host had. Started
again, it ran no rank.

**Found by.** Not recorded.

**Cause.** A returning host made up only for ranks that were still leaving.

**Fix.** Before it drains, the host notes its counts as a join that is yet to be finished, which the next start does. A
drain retires supervisors last.

**Test.** `test_a_batch_job_that_is_killed_as_it_drains_comes_back_with_its_ranks` in
[test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
