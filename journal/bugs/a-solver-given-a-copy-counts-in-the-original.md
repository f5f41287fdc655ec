# A solver that is given a copy counts in the original

**How it showed.** A trial run was sent to a `cp -a` of the directory, and entered the original's manifest for good. The example launcher also accepted a backup that `tar` had written over the study.

**Found by.** A model-run test of the documented limits.

**Cause.** A copy has its original's secret and addresses, and only commands looked at `origin`. The example compared inodes, which are used again, and not birth times.

**Fix.** An attach without a claim refuses what looks like a copy, unless its locks have a heartbeat. The example compares birth times too.

**Cost.** Through a second mount, such an attach waits for a heartbeat, which comes once a second. While the servers are stopped, it needs `QUORRA_ORIGINAL`.

**Test.** `test_a_solver_that_is_given_a_copy_is_refused`, and the example's in `tests/reported/test_copied_studies.py`.
