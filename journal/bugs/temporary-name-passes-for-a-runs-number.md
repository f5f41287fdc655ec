# A temporary folder's random name passed for a run's number

**How it showed.** Two runs wrote one file in a folder from `mktemp -d`, whose name ended in 0. `quorra feed`, without a command, took it
for run 0's own, and the run counted with the other's values.

**Found by.** A developer, when a test that should have failed passed.

**Cause.** One in 62 such names ends in a given digit, and any number in a path could name a run.

**Fix.** The random part of a temporary name names no run.

**Cost.** None.

**Since then.** This mend and its tests have given way to [one rule](../feed-ownership.md), which `tests/system/test_feed_ownership.py` tests.
