# A spent quota kills every rank

**How it showed.** The ranks wrote until the quota was spent, left, and could not start again. Every map gave 503, and the status blamed the
election.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** A rank knew only what `fstatvfs` says, and EDQUOT ended it.

**Fix.** EDQUOT is [treated like ENOSPC](rank-that-is-short-of-disk-kills-itself.md). The rank stays exhausted until it has written its
spare file and a trial file, which it tries every few seconds.

**Cost.** A quota gives no warning, so it leaves no reserve for checkpoints. The study may wait for room that one would have made.

**Test.** `test_maps_can_be_read_when_a_quota_is_spent` in `tests/audit/test_short_disks.py`, and
`tests/sim/scenarios/short_disks_test.cpp`. Half of the seeds' full disks are now quotas.
