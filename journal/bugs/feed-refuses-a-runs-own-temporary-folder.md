# The feed refused a run's own temporary folder, and a loop with a pipe

**How it showed.** Without a command, it refused files in `mktemp -d solver.XXXXXX`, and every run of a loop whose output went to `while
read`.

**Found by.** A tester who tried to break [the earlier fix](feed-afterwards-sends-another-runs-file.md).

**Cause.** It knew only the default name, and took any subshell of its script for another run.

**Fix.** It reads the templates in the run's own scripts. What is further down its own pipeline is no rival.

**Cost.** None.

**Since then.** This mend and its tests have given way to [one rule](../feed-ownership.md), which `tests/system/test_feed_ownership.py` tests.
