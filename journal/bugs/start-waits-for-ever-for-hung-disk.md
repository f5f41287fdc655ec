# A start waited for ever for a disk that hung

**How it showed.** One read of a rank's files never returned, and `quorra up --timeout 2` never ended.

**Found by.** Not recorded.

**Cause.** A rank that said that it was [reading its disk](start-gives-up-on-rank-that-reads-slowly.md) counted as progress, however far it got.

**Fix.** It also says how many bytes it has read. If that stays the same for `--timeout`, and for at least 16 s, the start names the disk, and its usual timeout begins.

**Cost.** The roster has one more member, which a recovering rank posts once a second.

**Test.** `test_a_start_gives_up_on_a_disk_that_hangs`, and `test_a_start_waits_for_a_slow_disk_on_a_host_with_its_own_directory`.
