# A job went on draining into hosts that had left

**How it showed.** Three jobs of `quorra server --foreground` held all the ranks, and were stopped 1.5 s apart. One took
a minute to end.

**Found by.** Not recorded.

**Cause.** A job counted the ranks that stay only once, before its drain.

**Fix.** It counts them for as long as it drains, and stops when they are too few.

**Test.** `test_a_batch_job_stops_draining_when_its_heirs_leave_too` in [test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
