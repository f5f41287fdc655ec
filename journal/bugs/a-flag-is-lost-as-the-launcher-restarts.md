# A flag is lost if it is made while the launcher restarts

**Found by:** `test_an_allocation_that_outlives_a_killed_run_launches_the_edited_study`, which failed by chance.

**How it shows.** Runs wait for an empty file beside their script. If it is made while no launcher looks, they never see it.

**Cause.** A launcher takes the empty files of its first look for data, since a trial's marker among them gave wrong maps.

**Still open.** A fix to try: a file that is newer than an adopted attempt is a flag. That test is about an edit, so its own flag now lies outside the project.

**Test:** `test_a_flag_that_is_made_while_no_launcher_runs_reaches_a_run`, in `tests/system/test_private_copies.py`, which is expected to fail.

**Since then,** [flags have been deleted](a-trials-marker-reaches-running-attempts.md), with the tests that asked for them.
