# A stop takes completed jobs for killed

**How it showed.** A study was stopped just after two Slurm jobs had completed. Both were reported as killed, and their files were never collected.

**Found by.** A model-run test of the fixes to runs' and jobs' endings.

**Cause.** The stop waited two seconds for counted jobs, and judged them by a list that could be a whole `poll_interval` old.

**Mend.** If a counted job still seems to run when that wait is over, Slurm is asked once more. That costs a stop one call of `squeue`.

**Test.** `test_a_stop_collects_the_jobs_that_ended_since_slurm_was_last_asked`, in `tests/reported/test_job_endings.py`.
