# With `--quiet`, jobs were submitted without end

**How it showed.** Five jobs were submitted in 20 s, and no run counted.

**Found by.** A model-run test of the schedulers, against their manuals.

**Cause.** `sbatch --quiet` prints no id, even with `--parsable`.

**Fix.** The option is dropped. `--test-only`, which submits nothing, is refused.

**Test.** `test_a_quiet_sbatch_still_names_its_job` in `tests/system/test_slurm_settings.py`.
