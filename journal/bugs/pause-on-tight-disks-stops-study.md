# A pause on tight disks stops the study

**How it showed.** Four ranks had the least disk that the plan asks for. One died. When another paused for 8 s, the rest copied its shards
until they were full, and nothing was acknowledged again.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** Placement knew nothing of disks, and no rank dropped a former copy until every shard was settled.

**Fix.** Each rank reports how many more copies it has room for, and is given no more. While room limits the choice, the leader chooses
again every 2 s, and tells each rank which of its former copies are of shards that are whole. On ample disks they are kept as before, since
they make a rank's return cheap.

**Cost.** Reports and directives have new members.

**Test.** `test_a_pause_after_a_lost_rank_does_not_stop_the_study_for_good` in `tests/audit/test_short_disks.py`.
