# A trial's empty marker is given to the runs

**How it showed.** A script skipped its preparation if `prepared` existed. A trial by hand left that file, and the runs counted 7, 7 for 1, 2.

**Found by.** A model-run test of ordinary use.

**Cause.** Every empty file beside the study file was copied, and passed on to running attempts, so that `touch STOP` works.

**Mend.** An empty file is data like any other, which must be named. It is a flag only if it appears while the launcher runs, and neither a running attempt nor the last counted one has made a file of that name.

**Test.** In `tests/system/test_private_copies.py`: `test_a_trials_empty_marker_is_given_to_no_run`, and the two after it.

**Cost and limits.** A marker that appears before any run has made its own is still passed on. The launcher sees the same for it as for `touch STOP`, so one of the two must be wrong. That is an expected failure. With `remove_work_dirs`, only running attempts can show that a name is theirs.

**Since then,** [flags have been deleted](a-trials-marker-reaches-running-attempts.md), with the tests that asked for them.
