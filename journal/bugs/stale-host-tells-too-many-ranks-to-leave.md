# A host that had missed a drain told one rank too many to leave

**How it showed.** One of four ranks was drained while a host with its own directory was down. The study was stopped, and started on that host with `ranks = 2`.
Two ranks served, with every copy, but one of them stayed `leaving` for good. Each `quorra up` on its host waited ten seconds for it, and then warned.

**Found by.** A reader of the mends for hosts that miss an edit.

**Cause.** The host counted four ranks, and chose two to leave. The leader rightly begins no drain that would leave fewer ranks than replicas.

**Fix.** A command that starts a host asks its leaving ranks to stay, while the study has fewer others than it needs. That cannot undo a drain,
since a rank that the ledger has let go retires by itself. And those that are to leave are now chosen only once the ledger has accepted the file, and the other hosts have been heard.

**Test.** `test_a_host_that_missed_a_drain_leaves_no_rank_waiting_to_leave`.
