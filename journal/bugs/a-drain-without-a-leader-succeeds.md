# A drain succeeds if no leader answers

**How it shows.** A host has the only copies of a rank that was replaced. If no leader answers within 10 s, its drain exits with 0.

**Found by.** A model's reading of the drain.

**Cause.** Only a leader says that shards are missing.

**What failed.** We first made every drain but a rank's exit with 2 unless it had seen the study serve. The audit's layout `two` then failed: it drains a dead host's etcd member, which is
the documented remedy, while the study still waits for that host's rank.

**Fix.** Only the drain of a whole host frees its data for deletion. That succeeds only if the study has been seen to serve, whether or not the host answers. A host that only ran solvers is exempt.

**Cost.** Such a drain exits with 2 in a stopped study too, though the host has retired.

**Test.** `test_a_host_that_has_the_only_copies_of_replaced_ranks_is_not_drained`.
