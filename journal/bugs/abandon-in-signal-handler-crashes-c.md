# `quorra_abandon` in a signal handler crashed a solver in C

**How it showed.** A handler abandoned or detached while `quorra_finish` waited, and the solver crashed or hung.

**Found by.** Not recorded.

**Cause.** The handler freed what the outer call was using. Only Python [had been mended](abandon-in-signal-handler-crashes-python.md).

**Fix.** The handle knows when a call is under way. Abandoning then only asks that call to end, detaching frees nothing, and any other call is refused.

**Test.** `test_a_signal_handler_may_give_the_run_up_during_any_call`, in `tests/system/test_solver_exits.py`.
