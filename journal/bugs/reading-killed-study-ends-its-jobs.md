# Looking at a killed study ended all its jobs

**How it showed.** `quorra run` and its servers were killed, and the solvers went on. `quorra runs` then ended them all.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** A reader stopped the servers that it had started in the same way as `quorra down`.

**Fix.** A reader leaves the jobs for the next launcher to adopt.

**Test.** `test_reading_a_killed_study_leaves_its_jobs_alone`.
