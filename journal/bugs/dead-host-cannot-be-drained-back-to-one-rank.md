# A dead host could not be drained back to one rank

**How it showed.** A study began with one rank, and a second host joined. `quorra drain` of that host failed if it was
dead, and the study stopped if it died during the drain.

**Found by.** Not recorded.

**Cause.** The drain lowered `replicas` to 1 first, and the rules for one replica allow for the loss of nothing. Also,
four places worked out `replicas` for themselves, and two took the figure in the file.

**Fix.** `cluster::replicas_now()` is the one source, and stays at 2 until the second rank has retired. The leader alone
goes down to one copy, once the ledger says that one rank stays. It acknowledges a run on one copy only when the others
hold nothing, and its quorums go by two replicas throughout. So the drain has no step of its own for this, and may be
killed anywhere.

**Cost.** Acknowledgments pause while such a drain moves its shards.

**Test.** `test_a_dead_host_that_had_joined_a_study_of_one_rank_can_be_drained` and
`test_a_study_goes_back_to_one_rank_though_the_host_dies_as_it_is_drained` in
[test_resuming.py](../../tests/audit/test_resuming.py).
