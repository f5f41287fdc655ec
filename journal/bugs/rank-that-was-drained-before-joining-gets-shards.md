# A rank that was drained before it had joined was given shards

**Found by:** two model-run tests, of the core under faults and of the operator's tools.

**How it showed.** A host was frozen or cut off while it joined, and was then drained. When it came back, its rank was given shards and a vote, and its supervisor then stopped it for good. With two replicas the study stopped. With one, deleting the drained host's data lost acknowledged runs.

**Cause.** `quorra drain` took "no such rank" for "it holds nothing, and never will". The ledger was told nothing.

**Fix.** The ledger records the drain of a rank that has yet to register, which then begins as draining.

**Test:** `test_a_host_that_is_drained_before_its_rank_has_joined_may_be_deleted`, in `tests/reported/test_recovered_hosts.py`.
