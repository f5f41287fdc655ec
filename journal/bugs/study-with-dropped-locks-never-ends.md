# After its locks were dropped, a study never ended, and `quorra down` did not stop it

**How it showed.** `quorra run` looked dead, so each new launcher ended all its jobs after a second. `quorra down` found
no node, and exited with 0.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** Processes were found only by their locks, which were set again only if their files had been deleted.

**Fix.** [The lock's file names its holder](dropped-locks-start-each-rank-twice.md). A stop also looks through the
machine's processes for the directory's nodes, and waits for each process to end, and not for its lock.

**Test.** `test_a_study_goes_on_after_its_locks_are_dropped`, `test_down_stops_nodes_whose_locks_were_dropped` and
`test_down_finds_a_stopped_node_that_no_file_names`.
