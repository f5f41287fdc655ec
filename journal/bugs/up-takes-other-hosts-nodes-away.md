# `quorra up`, and even a read, took the other hosts' nodes away

**How it showed.** After a stop, `quorra up` on one of three hosts moved every node there, and the others' boot lines
said that they had been drained. With a `--data-dir` only etcd and the coordinators moved, and the study said "fully
replicated". `quorra runs` did the same.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** Without `--hosts`, this host alone counted as the new list of hosts.

**Fix.** Nodes move for good only with `--hosts`, `--allocation` or a new host. Simply to leave them would have broken
another promise, that the same command resumes, where a host that joined never returns. So a reader, or a start that
cannot serve after 5 s, borrows them. A borrowed node's spec records its home. It goes back when that host's supervisor
runs, when the reader ends, and at the next start.

**Cost.** Such a start takes 5 s longer. A node's spec may have the new member `home`.

**Test.** `test_after_a_stop_up_on_one_host_lets_the_others_boot`, `test_a_host_that_boots_late_gets_its_nodes_back` and
`test_a_reader_leaves_the_nodes_where_they_were` in [test_resuming.py](../../tests/audit/test_resuming.py).
