# New ranks do not relieve short disks

**How it showed.** Every disk ran short, and the status advised adding a rank. Two were added that could hold the whole study, and nothing
was acknowledged.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** New ranks got only an even share. A full rank lost its shards only if it was shed, and none was, since all were equally late.

**Fix.** The shards of a rank that has been exhausted for 5 s move to ranks with room, until it no longer is.

**Test.** `test_new_ranks_relieve_a_study_whose_disks_are_short` in `tests/audit/test_short_disks.py`, and
`ShortDisks.NewRanksFreeTheStudy`.
