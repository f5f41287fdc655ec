# `@last` took an early step from a solver in the background

**How it showed.** A script started its solver with `&` and exited with 0. The run counted with whichever step was then the last.

**Found by.** Not recorded. A tester of the clients found that the first mend missed a solver under `mpirun` or `timeout`, which make groups of their own.

**Cause.** Any step may be the last, so no count showed that some were missing.

**Fix.** With `@last`, the feed waits for all that the script has started, which it knows by their group, by a mark in their environment,
or by their parents. It refuses the run if files appear or change meanwhile, or if one still computes, or is `mpirun` or the like, when the wait ends.

**Cost.** Such a run takes up to 15 s longer if it leaves an idle process behind.

**Test.** `test_the_last_step_is_not_taken_while_the_solver_goes_on_in_the_background`, in `tests/system/test_feed_mistakes.py`.
