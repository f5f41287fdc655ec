# `@times` sent FVCOM's steps at rounded times

**How it showed.** Levels of 1, 2 and 3 counted as 0.89, 1.78 and 3.17.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** A float32 day since 1858 is good to 5.6 minutes, and was sent as it was.

**Fix.** A finer time in the file is taken, if it is the same within that round-off. Otherwise a time that rounds one of the study's is sent as that
one. Any other is refused if its round-off is over 2% of a step.

**Test.** `test_a_rounded_time_is_never_sent`, in `tests/system/test_feed_every_way.py`.
