# Ranks that joined a study of one rank brought no second copy

**How it showed.** The audit joined a second host to a study with `ranks = 1`. It said "fully replicated", and lost
every run with the first host's disk.

**Found by.** The audit.

**Cause.** The default of `replicas` followed the study's file, and not the ranks that there were.

**Fix.** It follows the roster. Draining back to one rank goes back to one copy.

**Cost.** The coordinators restart at each such change.

**Test.** `test_a_study_of_one_rank_that_a_host_joins_has_two_copies`, in `tests/audit/test_resuming.py`.
