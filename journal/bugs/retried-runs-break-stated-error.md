# Retried runs broke the stated error

**How it showed.** The largest quarter of 1,500 floods failed, and were retried at the end. A median was 7.3 points off,
for 2.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** Gaps were let go on the assumption that no run was later than the window, but a run that failed gave up its
place in it.

**Fix.** No order is assumed: see [failed runs](failed-runs-break-stated-error.md). `quorra retry` has nothing left to
warn of.

**Test.** `test_the_stated_error_holds_after_retry_failed`, `test_the_stated_error_holds_after_failed_runs_are_retried`,
and `StatedError.HoldsWithinThePlannedOverflowWhicheverRunsFailOrAreRetried`.
