# A run that sends by time shows 100% too soon

**How it showed.** Its progress was full once it had made as many sends as the study has steps.

**Found by.** The author of sends by time.

**Cause.** One count serves both to show that a solver is alive, and how far it is.

**Still open.** The share of the time needs a number of its own in `Progress`. No map is affected.

**Test.** `test_progress_by_time_is_the_share_of_the_time`, in `tests/system/test_any_length.py`, is expected to fail.
