# A solver that exited with its attempt open could die of SIGSEGV

**How it showed.** A solver called `exit(7)` just after its first send. With TLS on, 36 in 100 crashed, and lost their
exit code and their unflushed output.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** OpenSSL's handler at exit freed its globals while the background thread was opening a link.

**Fix.** OpenSSL is told to install no such handler, before the first key is derived.

**Test.** `test_a_solver_may_exit_while_its_attempt_is_open`.
