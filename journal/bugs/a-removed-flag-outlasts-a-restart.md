# A flag that is removed while the launcher restarts stays with running attempts

**Found by.** A model-run test of the launcher.

**How it showed.** `PAUSE` was removed from the study file's folder while no launcher ran. A running attempt kept its copy.

**Cause.** Only the launcher's memory said which flags had been there.

**Fix.** The launcher notes them in `launcher/flags` whenever they change, and the next one starts from that.

**Test.** `test_a_flag_that_is_removed_while_no_launcher_runs_leaves_a_run`, in `tests/reported/test_edited_packages.py`.

**Since then,** [flags have been deleted](a-trials-marker-reaches-running-attempts.md), with the tests that asked for them.
