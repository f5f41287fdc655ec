# A job beyond a limit was submitted for ever

**How it showed.** With `DenyOnLimit`, `sbatch` refuses what would otherwise stay pending. A mock showed it.

**Found by.** A model-run test of the schedulers, against their manuals.

**Cause.** The lasting limits were known only as reasons of a pending job.

**Fix.** One list serves both.

**Test.** `test_a_limit_that_sbatch_enforces_stops_the_study` in `tests/system/test_slurm_settings.py`.
