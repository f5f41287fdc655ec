# A run that finishes, and then asks to be continued, counts

**How it showed.** In a study with `after_end`, a solver left its loop when its time was short, finished without having just saved, and exited with a code of `continue_codes`. Its first part counted as a short storm.

**Found by.** A tester of continued runs.

**Cause.** `finish` returns the acknowledgment, so the run has counted before there is an exit code.

**Still open.** A finish within one step of a save is refused. After any other, the launcher stops the study and names the run, but cannot take it back.
To confirm every short run by one more job would catch it, at the price of another wait in the queue for each.

**Test.** `test_a_run_that_finishes_and_then_asks_to_be_continued_does_not_count`, in `tests/system/test_partial_runs.py`, is expected to fail.
