# `@last` took an early step from a solver in the background

**How it showed.** A script started its solver with `&` and exited with 0. The run counted with whichever step was then the last.

**Found by.** Not recorded. A tester of the clients found that the first mend missed a solver under `mpirun` or `timeout`, which make groups of their own. A tester of that mend found the feed without a command.

**Cause.** Any step may be the last, so no count showed that some were missing.

**Fix.** With `@last`, the feed waits for all that the script has started, which it knows by their group, by a mark in their environment or among their open files,
or by their parents. It refuses the run if files appear or change meanwhile, if they go on computing, even if they then end, or if `mpirun` or the like is left.
Without a command, it watches the other processes that have its attempt's claim.

**Cost.** Such a run takes up to 15 s longer if it leaves an idle process behind. A script must wait for busy work of any kind, such as compressing its output.

A third tester found that the feed without a command overlooked an idle `srun`, and that the mark among the open files needed a call which some Pythons lack.
Both are mended, with tests beside that one. A fourth found it overlooked again if `srun` had started the feed too. Only one earlier `srun` is now taken for the feed's own.

**Test.** `test_the_last_step_is_not_taken_while_the_solver_goes_on_in_the_background`, in `tests/system/test_feed_mistakes.py`.
