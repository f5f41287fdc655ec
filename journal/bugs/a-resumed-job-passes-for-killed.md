# A resumed job passes for killed

**How it showed.** A Slurm job was suspended and resumed. Its run counted and it exited with 0, but its files were not collected.

**Found by.** A model-run test of the fixes to runs' and jobs' endings.

**Cause.** The suspension excuses the job, in case it cost the attempt. Every excused job was taken for killed.

**Mend.** A job that Slurm lists as completed after a suspension keeps its excuse, but is not cut short.

**Test.** `test_a_job_that_was_suspended_and_then_completed_is_collected`, in `tests/reported/test_job_endings.py`.
