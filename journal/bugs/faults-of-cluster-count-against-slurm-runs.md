# The cluster's faults counted against Slurm jobs

**How it showed.** A dead node, a suspension, and a pre-emption with a grace time each cost the run an attempt.

**Cause.** The servers give up long before Slurm notices. The launcher then cancelled the job, and blamed every job that
it had cancelled.

**Fix.** It remembers a job that was suspended or has a time of pre-emption, and asks `sinfo` about the nodes of any
that failed. A packed run is excused if its own allocation has been given notice.

**Cost.** One call of `sinfo` or `squeue` for each failed job.

**Test.** `test_a_fault_of_the_cluster_costs_a_slurm_job_no_attempt`, in `tests/system/test_blame.py`.
