# A stop forgot the jobs that it could not cancel

**How it showed.** Slurm did not answer at Ctrl-C. The jobs stayed, and a later `quorra down` cancelled nothing.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The note that jobs may exist was removed whether or not `scancel` had worked.

**Fix.** The note stays, the user is told, and the next `quorra down` tries again.

**Test.** `test_jobs_that_a_stop_could_not_cancel_are_not_forgotten`, in `tests/system/test_launcher_endings.py`.
