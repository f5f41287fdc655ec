# `quorra run` exited with 0 though runs were missing

**How it showed.** The study was extended while `maps.nc` was being written.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The exit code came from the launcher's last view.

**Fix.** After writing the results it looks again, and launches whatever is waiting.

**Test.** `test_exit_code_0_means_that_every_run_was_counted`, in `tests/system/test_launcher_endings.py`.
