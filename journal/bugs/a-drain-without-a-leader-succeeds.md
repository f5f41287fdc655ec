# A drain succeeds if no leader answers

This bug is open.

**How it shows.** A host has the only copies of a rank that was replaced. If no leader answers within 10 s, its drain exits with 0.

**Found by.** A model's reading of the drain.

**Cause.** Only a leader says that shards are missing.

**What failed.** We made the drain exit with 2 unless it had seen the study serve. The audit's layout `two` then failed: the drain of a dead host, which is
the documented remedy, was reported as an error while the study still waited for that host's rank. We undid that. Refusing only where the drained host still answers has not been tried.

**Test.** `test_a_host_that_has_the_only_copies_of_replaced_ranks_is_not_drained[is paused]` is expected to fail.
