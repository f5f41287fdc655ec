# A repeated frame was not recognised if each job's file had its own date

**How it showed.** One job wrote 0, 10 and 20 "seconds since 00:00:00", and the next the same times "since 00:00:20". The run was refused for having a step too many.

**Found by.** A model-run test of the clients.

**Cause.** Frames were known by their time and its units as written.

**Fix.** Times are put in the first file's units, and are the same if they differ by no more than the files' rounding. The values must still be the same.

**Test.** `test_a_frame_that_is_repeated_under_another_date_is_sent_once`, in `tests/reported/test_continued_feeds.py`.
