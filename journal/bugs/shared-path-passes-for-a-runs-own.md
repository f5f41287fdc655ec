# A path that all the runs shared passed for one run's own

**How it showed.** A feed without a command counted another run's values: from a folder that `mktemp -d` had made for the whole study, from
`tmp_results`, from `model_0` or `flow_0001_map.nc` if that was the run's number, and from the current folder under `xargs -P`, `make -j` or
a pool.

**Found by.** Two testers, one of whom tried to break [the earlier fix](feed-afterwards-sends-another-runs-file.md).

**Cause.** A name's shape alone was believed. A rival had to have `QUORRA_RUN`, or be a twin of the feed's parent.

**Fix.** A name is no run's own if the launcher's environment, a script of all the runs or another run's process has it, if a wildcard hides
its number, or if another run was refused that file. A temporary folder must be private, and younger than the launcher. The other children
of an ancestor that is no shell are rivals, and so is any relative whose command names the file. [One
case](../feed.md#what-no-check-can-tell) cannot be told.
The feed also asks whether `quorra concurrency` has raised the study file's 1.

**Cost.** A driver that keeps some other process in the runs' folder needs `--own-files`. Each feed of files outside its work directory
reads `/proc` once.

**Since then.** This mend and its tests have given way to [one rule](../feed-ownership.md), which `tests/system/test_feed_ownership.py` tests.
