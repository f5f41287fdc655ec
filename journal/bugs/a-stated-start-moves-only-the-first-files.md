# A stated start moved only a run's first files

**How it showed.** With a file for each step, and `start_time = 100` in each, the times 0, 600 and 1200 were sent as 100, 600 and 1200. With a start of 600
the run was refused. `start_time = 20200101` was added as seconds.

**Found by.** A model-run test of the fix for [runs that begin anywhere](a-run-fed-by-time-may-begin-anywhere.md).

**Cause.** Each file decided alone whether its times count from the start, by whether they precede it.

**Fix.** Once one file has shown that they do, so do the run's later files that state the same start. A number that spells a date is no offset.

**Test.** `test_each_steps_file_counts_from_the_same_start`, in `tests/system/test_feed_labels.py`.
