# The feed refused a run's own temporary folder, and a loop with a pipe

**How it showed.** Without a command, it refused files in `mktemp -d solver.XXXXXX`, and every run of a loop whose output went to `while
read`.

**Found by.** A tester who tried to break [the earlier fix](feed-afterwards-sends-another-runs-file.md).

**Cause.** It knew only the default name, and took any subshell of its script for another run.

**Fix.** It reads the templates in the run's own scripts. What is further down its own pipeline is no rival.

**Cost.** None.

**Test.** `test_a_driver_may_run_one_at_a_time_or_give_each_run_a_temporary_folder`, in `tests/system/test_feed_mistakes.py`.
