# A hung disk stopped every acknowledgment, and the status said that all was well

**How it showed.** Of two ranks, one's disk stopped answering. No run counted, and after 40 s the status still said "fully replicated" and waited for nothing.

**Found by.** A tester of the servers, who held that rank's reads and syncs.

**Cause.** A voter counted as present while it spoke and followed. A rank reported a write of its ledger that was refused, but not one that never returned.

**Fix.** A rank reports a write or check of its ledger that has lasted for five of its heartbeats. The status shows that as its problem, and is no longer
"fully replicated". The leader counts it as a missing voter: if it is needed, the status names it, and the attempts' timers pause.

**Cost.** One member of `Report`.

**Test.** `test_the_status_names_it_if_no_run_can_count_without_it`.
