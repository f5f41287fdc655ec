# The cluster's faults counted against Slurm jobs

**How it showed.** A dead node, a suspension, and a pre-emption with a grace time each cost the run an attempt.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The servers give up long before Slurm notices. The launcher then cancelled the job, and blamed every job that
it had cancelled.

**Fix.** It remembers a job that was suspended or has a time of pre-emption, and asks `sinfo` about the nodes of any
that failed. A packed run is excused if its own allocation has been given notice.

**Cost.** One call of `sinfo` or `squeue` for each failed job.

**Test.** `test_a_fault_of_the_cluster_costs_a_slurm_job_no_attempt`, in `tests/system/test_blame.py`.

**A second case.** Where Slurm shares cores by turns, every job is suspended, so a run that always failed was excused for
ever. A job that resumes and then fails now keeps the excuse only three times for each run. One that was given up while it
was suspended always keeps it. See `test_a_run_that_always_fails_ends_where_every_job_is_suspended_in_turn`.
