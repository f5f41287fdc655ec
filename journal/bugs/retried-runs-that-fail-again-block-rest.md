# Retried runs that failed again blocked the rest

**How it showed.** After `--retry-failed`, runs that really diverge went first, and every resumption stopped the study
before any new run began.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** A streak is evidence only if its runs are a random choice, and these were not.

**Fix.** Once any run has succeeded, only runs on their first attempt ever are evidence.

**Test.** `test_retried_runs_that_fail_again_do_not_block_the_rest`, in `tests/system/test_blame.py`.
