# Runs that failed for good broke the stated error

**How it showed.** With `error = 2` and 40 of 400 runs failed, a median was 2.22 points off. With 35% of 4,000 failed,
bounds reached 3 points.

**Found by.** The independent review of 0.3.0, in its reviews of recorded defects and of the statistics.

**Cause.** A gap's limit was a fixed number of ranks among the planned runs, and a gap was let go once the planned runs'
answer could not be in it.

**Fix.** A gap's limit is that of the smallest run count at which it could hold the answer, whatever runs come. So the
error holds at every epoch, in any order. [The journal](../stated-error.md#at-every-count-in-any-order) has the design.

**Cost.** At `error = 2` and 4,000 runs, a series takes 482 bytes for 258, a fold 15 ns a value for 5.8, and the log
1.05 bytes a value for 0.87. With the overflow that the plan now counts, Lockgate's least memory is 1.48 TB for 394 GB.
The bits of the state differ, and the layout no longer has a window.

**Test.** `test_the_stated_error_holds_although_runs_fail`, `StatedError.HoldsInAnyOrderAfterEveryRun`, and
`scripts/bench accuracy --error 2`. The audit now holds every answer to the error, and not only the last.
