# A rank that began on a full disk has no reserve

**How it showed.** A rank restarted while other files filled its disk. They were deleted. When the disk next ran short, it wrote records
until nothing was left.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** The reserve was a share of what was free at the start.

**Fix.** It is never less than one checkpoint, and grows whenever the rank sees more free space. The ledger's room is in the spare file. We
did not always reserve the full 64 MB and three checkpoints: that would stop small studies on disks that they fit.

**Test.** `test_a_rank_that_began_on_a_full_disk_keeps_its_reserve` in `tests/audit/test_short_disks.py`. The audit's
`every_disk_runs_short_between_runs` no longer restarts the ranks first.
