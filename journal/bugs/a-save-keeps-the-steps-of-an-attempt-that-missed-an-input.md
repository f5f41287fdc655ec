# A save keeps the steps of an attempt that missed an input

**How it showed.** A first job found a dead end in place of its storm, sent zeros, saved, and asked to be continued. The next job had the storm, resumed, and counted with those zeros.

**Found by.** A model-run test of the launcher.

**Cause.** Only `finish` checked an attempt's inputs.

**Mend.** `save` makes the same check.

**Test.** `test_a_run_is_not_continued_from_an_attempt_that_missed_an_input`, in `tests/reported/test_launcher.py`.
