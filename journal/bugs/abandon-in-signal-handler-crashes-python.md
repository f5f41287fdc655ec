# `abandon` in a signal handler crashed Python

**How it showed.** A handler of SIGTERM called `run.abandon()` while `finish` waited, and the solver died of SIGSEGV.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The handler ran inside the library's callback, and freed the handle that the outer call was using.

**Fix.** During a call, `abandon` only notes its reason and interrupts the wait. The attempt is given up when that call
has returned.

**Test.** `test_a_python_signal_handler_may_abandon_the_run`, in `tests/system/test_solver_exits.py`.
