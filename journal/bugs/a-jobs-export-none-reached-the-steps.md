# A job with `--export=NONE` never began its study

**How it showed.** It waited for its first ranks, since `srun` found no `sh`. So it did with `SLURM_EXACT=1`.

**Found by.** A model-run test of the schedulers, against their manuals.

**Cause.** Steps inherit these settings from the job. Quorra's own value was only a default, and the servers' steps lacked it.

**Fix.** Quorra's steps export everything, and drop the settings that contradict `--whole`.

**Test.** `test_a_jobs_own_settings_do_not_reach_quorras_steps` in `tests/system/test_slurm_settings.py`.
