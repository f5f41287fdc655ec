# The feed waited for ever after its solver had exited

**How it showed.** A background process had inherited the solver's open file. The study neither counted the run nor gave
it up.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The feed waits for every writer to close a file, and had not yet attached, so no timeout applied.

**Fix.** Once the solver has exited, it waits 30 s, or `step_timeout` if that is less. It then refuses the run, and
names the process.

**Cost.** A script that leaves a slower writer behind must now wait for it.

**Test.** `test_feed_does_not_wait_for_ever_after_its_solver_has_exited`, in `tests/system/test_feed_mistakes.py`.
