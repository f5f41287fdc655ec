# `quorra run` could not resume on a host that had been drained

**How it showed.** The host of a `quorra run` was drained, and the run was interrupted. The same command then waited for a coordinator, while `quorra boot` on the others said that the study had been stopped.

**Found by.** A model-run test of hosts with their own directories.

**Cause.** Only the drained host knew of the new start, and nobody called it.

**Fix.** A command that has the study as stopped also calls the last addresses of drained hosts with other directories.

**Cost.** Up to 2 s for each such round of calls, if one of those machines is off.

**Test.** `test_the_others_boot_after_a_run_on_a_drained_host`.
