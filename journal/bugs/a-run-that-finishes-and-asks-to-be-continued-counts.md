# A run that finishes, and then asks to be continued, counts

**How it showed.** In a study with `after_end`, a solver left its loop when its time was short, finished without having just saved, and exited with a code of `continue_codes`. Its first part counted as a short storm.

**Found by.** A tester of continued runs.

**Cause.** `finish` returns the acknowledgment, so the run has counted before there is an exit code.

**Mend.** A short run counts only if it stops [where it had said it would](../runs-of-any-length.md#the-run-must-say-where-it-ends). Any other finish is refused, and if the job has saved, the run is continued.

**Test.** `test_a_run_that_finishes_and_then_asks_to_be_continued_does_not_count` and the next, in `tests/system/test_partial_runs.py`.
