# A study that grew from one rank kept one copy

**How it showed.** `ranks` was raised from 1 to 3 while the study was up. It said "fully replicated", but no shard had a
backup, so one lost directory lost runs. The reverse edit ended in an error.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The default of `replicas` follows `ranks`, and a coordinator read it only when it started.

**Fix.** A coordinator takes `replicas` from the roster, and restarts when that changes. The start waits for a leader
that has the new value. Refusing the edit would have been less code, but the documents promise that it applies.

**Cost.** One change of leader for such an edit. The status has the new member `replicas`.

**Test.** `test_a_study_that_grows_from_one_rank_has_two_copies` and
`test_the_replicas_follow_the_ranks_of_a_study_that_is_up` in [test_resuming.py](../../tests/audit/test_resuming.py).
