# A host that had missed new ranks made them again, empty

**How it showed.** `ranks` was raised twice while one host was down. The study was later started on that host, with the same file. The two new ranks
then ran there on empty folders, and two shards had no copy. Likewise, a new `--base-port` on a returning host took back ranks that had been replaced.

**Found by.** A tester of the operator's tools. A tester of the first mend found that a reader, which borrows nodes, still took replaced ranks back.

**Cause.** The host chose names from its own old roster, and of two records with one name the later wins.

**Fix.** Where any host has another directory, a new node has its host in its name, so it can take no other's place. And only a replacement or a restore is
dated by the clock. A lesser change to a node's record adds a little to its version, and so loses to a replacement or a retirement that it has missed.

**Cost.** That host adds ranks of its own, so the study has more than `ranks` until they are drained.

**Test.** `test_a_host_that_missed_more_ranks_does_not_make_them_again`, in `tests/audit/test_revisions.py`, and `AHostThatMissedAMoveOrARetirementUndoesNeither`.
