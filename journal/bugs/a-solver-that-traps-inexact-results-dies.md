# A solver that traps inexact results dies

**How it showed.** After `feenableexcept(FE_ALL_EXCEPT)`, it got SIGFPE in the library.

**Found by.** A model-run tester of the clients.

**Cause.** Only arithmetic on the solver's values was done with the traps off.

**Mend.** Each of the run's calls has them off throughout.

**Test.** `test_a_solver_may_trap_inexact_results`, in `tests/reported/test_clients.py`.
