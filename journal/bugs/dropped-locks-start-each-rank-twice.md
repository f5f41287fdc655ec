# Dropped locks started each rank twice

**How it showed.** The file system dropped a host's locks, as Lustre does at an eviction. Each rank was started again
beside its first process, read the files while that went on writing, and then deleted a log that had grown. Acknowledged
runs were lost on both replicas.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** A free lock was taken for a stopped process, and nothing kept a replaced process from writing.

**Fix.** There are two layers, since no sign of life can be certain. A `NodeLock` writes its holder and a heartbeat in
the lock's file, and sets the lock again twice a second. Its own machine looks for that process, by pid, start time and
boot. Other machines watch the heartbeat. A holder that finds another's name there stops.

Beneath that, a node's disk is fenced. Its writer has an empty file there, its permit, and a newcomer removes all other
permits before it reads anything. The permit is checked before each write, rename and removal, and after each sync. So
whatever the old process acknowledged, the new one sees. One call that a frozen process had already begun can still
land. It can only append to a file that no successor appends to, make a new file, or remove one that it had already made
obsolete.

No real NFS or Lustre was used: a preloaded library drops the locks, and bindfs makes them local.

**Cost.** Each node has one more thread, and writes 128 bytes twice a second, unsynced. Each write and sync of a rank
asks the file system about one more file. The first start after a reboot, or after another machine's nodes were killed,
waits 3 s. A restart on the same machine does not wait.

**Test.** `test_dropped_locks_lose_no_acknowledged_run`,
`test_a_frozen_machine_that_was_taken_for_dead_harms_nothing_when_it_wakes`, `node_lock_test.cpp` and `disk_test.cpp`.
