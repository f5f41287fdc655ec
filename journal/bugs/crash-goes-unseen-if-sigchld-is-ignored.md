# If SIGCHLD was ignored, a fed solver that crashed counted

**How it showed.** A launcher of the user's own ignored the signal. The solver died of SIGSEGV, and the feed saw the
exit code 0.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The setting is inherited, and the kernel then discards every child's exit status.

**Fix.** `quorra` restores the default when it starts, for all its commands.

**Test.** `test_a_solver_that_crashed_does_not_count_when_sigchld_is_ignored`, in `tests/system/test_feed_mistakes.py`.
