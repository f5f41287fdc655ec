# A study that was extended past 1,048,576 runs could never be opened again

**How it showed.** With `error = 2`, `quorra extend 2000000` failed, but the ledger had taken the count. Every client then refused the servers' answers, and blamed their version.

**Found by.** Model-run tests of the numbers, and of a study under stress.

**Cause.** The study file, the servers and the two clients each had a limit, and the clients' was the lowest.

**Fix.** `kMostRuns`, of 100 million, is the one limit, and `why_too_many_runs` judges both a start and an extension. Studies that are past the old limit open again.

**Test.** `test_a_study_stays_readable_after_any_extension`, and `test_no_study_grows_beyond_what_its_clients_can_read`.
