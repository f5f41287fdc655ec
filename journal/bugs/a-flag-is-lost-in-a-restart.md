# A flag that is made while the launcher restarts is lost

**Found by.** A model-run test of [the mend of trials' markers](a-trials-marker-is-given-to-runs.md), which caused it.

**How it showed.** A run waited for ever for an empty `STOP`, which had been made while no launcher ran.

**Cause.** A launcher took every empty file that it found at its start for a trial's marker.

**Fix.** One that is newer than a job which it adopts is taken to have appeared under it. Jobs that have ended do not count, so a trial between two starts still leaves no flag.

**Cost and limits.** A flag that is removed while no launcher runs stays in the running attempts' directories.

**Test.** `test_a_flag_that_is_made_while_no_launcher_runs_reaches_a_run`, in `tests/system/test_private_copies.py`.

**Since then,** [flags have been deleted](a-trials-marker-reaches-running-attempts.md), with the tests that asked for them.
