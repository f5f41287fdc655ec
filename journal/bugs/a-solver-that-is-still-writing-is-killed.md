# A solver that is still writing is killed, and its cut file is collected

**How it showed.** A solver wrote a line a second after `finish`, and the user's folder got 61 lines of 70. A script that left its last work in the background had that killed at once, and nothing said so.

**Found by.** Model-run tests of the launcher and of the documented limits.

**Cause.** A counted job had a fixed minute, and its other processes no time at all once its command had ended. Files were collected if the run had counted, however its job ended.

**Mend.** [A counted job may go on while it works](../after-a-run-has-counted.md). The files of one that is killed stay in its work directory, also when the study is stopped, or the scheduler kills it.

**Test.** `tests/system/test_counted_jobs.py` and `tests/unit/launcher/counted_jobs_test.cpp`.
