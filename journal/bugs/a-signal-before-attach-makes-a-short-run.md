# A signal before `attach` makes a short run

**How it showed.** With `after_end`, a solver caught SIGTERM while it started. It attached, sent one step, finished, and counted.

**Found by.** A tester of short runs.

**Cause.** The library learns of signals by wrapping the solver's handlers, which it first does in `attach`.

**Still open.** Only something outside the process could see an earlier one. Attach before setting the handler, or abandon the run after a signal.

**Test.** `test_nor_is_one_that_was_stopped_before_it_attached`, in `tests/system/test_any_length.py`, is expected to fail.
