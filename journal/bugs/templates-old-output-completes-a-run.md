# A template's old output completed a run that had stopped early

**How it showed.** A template still held a trial's files. A solver stopped early with 0, and a feed without a command sent the trial's last
step as the run's.

**Found by.** A tester of the clients.

**Cause.** Anything in the work directory was taken for the solver's.

**Fix.** A file is refused if it has the bytes of its template, and has not been written since the run began. The first of several steps is
exempt, as an initial state.

**Cost.** A field that every run sends from a template, unchanged, needs `--own-files`.

**Since then.** The copy keeps its original's time, and [that alone decides](../feed-ownership.md).

**Test.** `test_a_templates_old_output_does_not_complete_a_run_that_stopped_early`, in `tests/system/test_feed_mistakes.py`.
