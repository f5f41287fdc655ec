# A signal before `attach` makes a short run

**How it showed.** With `after_end`, a solver caught SIGTERM while it started. It attached, sent one step, finished, and counted.

**Found by.** A tester of short runs.

**Cause.** The library learns of signals by wrapping the solver's handlers, which it first does in `attach`.

**Mend, in part.** The launcher's jobs have [a watcher](../job-watcher.md), which tells `finish` of any signal that was sent to the job. `tests/system/test_job_watcher.py` tries each scheduler.

**Still open** for a solver that the launcher did not start, and for a signal to the solver's process alone, as from `timeout`. It must come before the first `attach` or `send` that follows
the setting of the handler. Abandon the run after a signal.

**Test.** `test_nor_is_one_that_was_stopped_before_it_attached`, in `tests/system/test_any_length.py`, is expected to fail.
