# Cancelling ten runs stopped the study

**How it showed.** It ended with "the solver fails on every run", and took the cancellations back.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** A cancelled run counted in the streak of failures.

**Fix.** Cancelled runs leave the streak.

**Test.** `test_cancelling_runs_does_not_stop_the_study`, in `tests/system/test_blame.py`.
