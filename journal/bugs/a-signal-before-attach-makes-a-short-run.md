# A signal before `attach` makes a short run

**How it showed.** With `after_end`, a solver caught SIGTERM while it started. It attached, sent one step, finished, and counted.

**Found by.** A tester of short runs.

**Cause.** The library learns of signals by wrapping the solver's handlers, which it first does in `attach`.

**Mend.** [A watcher](../job-watcher.md) came first, but it sees only signals to a launcher's job. Now a short run counts only if it stops
[where it had said it would](../runs-of-any-length.md#the-run-must-say-where-it-ends), so the signal need not be seen.

**Test.** `tests/system/test_cut_runs.py`, and `test_a_job_that_was_stopped_before_it_attached_is_no_short_run` in `tests/system/test_job_watcher.py`.
