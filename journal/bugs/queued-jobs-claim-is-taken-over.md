# A queued job's claim was taken over, and dead claims could hold every place

**How it showed.** `quorra run` took a run from another launcher whose job had only been queued for `step_timeout`. But if a dead launcher had
claimed as many runs as the concurrency, it waited for ever.

**Found by.** Not recorded.

**Cause.** Nothing said whether a claim's owner was alive. And claims were taken over only once no run was waiting, which those in every place prevented.

**Fix.** Each `POST /v1/claims` renews its owner's claims, in the leader's memory. A claim lapses after `step_timeout` without that, counted while the
launcher has no job and the servers answer.

**Test.** `test_a_queued_jobs_claim_is_kept_while_its_launcher_calls` in `tests/system/test_launcher_endings.py`, and
`Launcher.TakesOverLapsedClaimsThatHoldEveryPlace`.
