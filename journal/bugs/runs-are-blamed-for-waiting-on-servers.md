# Runs were blamed for waiting on the servers

**How it showed.** While a shard was away, 30 of 200 healthy runs failed for good. So did runs that queued for room, and
Slurm jobs whose time ran out in `finish`.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The launcher knew of an outage only if its own requests failed.

**Fix.** The leader marks each open attempt whose solver it keeps waiting. The launcher stops that attempt's clock, and
does not blame it if it ends in that state, or if the wait took a tenth of its time limit. A solver that waited once and
crashes later is still blamed, or a broken one would be retried for ever.

**Test.** `test_an_outage_of_the_servers_fails_no_run`, `test_a_job_whose_time_runs_out_in_an_outage_is_not_blamed` and
`test_waiting_for_room_on_the_servers_fails_no_run`, in `tests/system/test_blame.py`.
