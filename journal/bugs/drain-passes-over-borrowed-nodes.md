# `quorra drain` passed over a dead host's nodes if another had borrowed them

**How it showed.** After a power cut one host ran the nodes of two others. Draining those succeeded at once, and moved nothing. Deleting
their nodes' directories, as the guide then allows, lost the study.

**Found by.** A tester of the operator's tools.

**Cause.** A host's name stood only for the nodes that were running there.

**Fix.** It also stands for those that belong there.

**Cost.** None.

**Test.** `test_the_nodes_of_drained_hosts_can_be_deleted_though_another_had_borrowed_them`.
