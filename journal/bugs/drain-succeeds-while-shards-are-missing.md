# A host was drained while it had the only copies of a replaced rank

**Found by:** a model-run test of the operator's tools.

**How it showed.** With one replica, a living rank was given to `--replace`. The drain of its old host then exited with 0, which says that its data may be deleted.

**Cause.** A drain asked only about the ranks that the host still had.

**Fix.** No drain of a host succeeds while the study waits for a shard's only copy. It says how to bring that back.

We did not refuse to replace a rank that is up, since one whose machine has just died looks the same.

**Test:** `test_a_host_that_has_the_only_copies_of_replaced_ranks_is_not_drained`, in `tests/reported/test_operations.py`.
