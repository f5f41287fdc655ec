# A signal that no wrapper sees makes a short run

**How it showed.** With `after_end`, a solver took TERM by `sigtimedwait`, or by a handler that was in place only between sends. It finished, and counted with a peak of 2 in place of 9. Under Python with MPI, so did 5 of 735 runs with an ordinary handler.

**Found by.** A model-run test of the solver's library.

**Cause.** The library learnt of signals by wrapping the handlers that it found during a send. Python's binding also puts the bare handler back for a moment in each call.

**Mend.** A short run counts only if it stops [where it had said it would](../runs-of-any-length.md#the-run-must-say-where-it-ends). [The wrappers are gone](../runs-of-any-length.md#no-signal-is-watched), so a run that gets a signal and still reaches its end now counts.

**Test.** `tests/system/test_cut_runs.py`, and `test_library_leaves_the_process_to_the_solver` in `tests/system/test_package.py`.
