# A run that sends by time showed 100% too soon

**How it showed.** Its progress was full once it had made as many sends as the study has steps.

**Found by.** The author of sends by time.

**Cause.** One count serves both to show that a solver is alive, and how far it is.

**Fix.** `Progress` also carries the share of the time, up to the run's declared end or the study's.

**Cost.** Up to five bytes in that message.

**Test.** `test_progress_by_time_is_the_share_of_the_time`, in `tests/system/test_any_length.py`.
