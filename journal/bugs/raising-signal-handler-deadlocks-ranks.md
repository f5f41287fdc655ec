# A signal handler that raised deadlocked the ranks

**How it showed.** One rank's handler of SIGXCPU called `sys.exit` during `send`, and the job hung.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** Only five signals' exceptions were carried through the library. Any other was dropped, and the reduction with
it.

**Fix.** Every signal that has a Python handler is treated alike.

**Test.** `test_a_python_handler_of_any_signal_may_raise`, in `tests/system/test_solver_exits.py`.
