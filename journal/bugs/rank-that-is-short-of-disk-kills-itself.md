# A rank that is short of disk kills itself

**How it showed.** Other files left 1 MB on each disk of an idle study. Every rank began early checkpoints, met ENOSPC and left, again and
again. Soon no map could be read.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** Checkpoints and downloads began without asking whether they fitted. Any failed write ended the rank, and a start had to rewrite
the ledger file.

**Fix.** A checkpoint is written or fetched only if it fits. A write that is refused for want of room throws `DiskFull`, which leaves the
rank exhausted but up: what was begun is removed, and a record or a ledger entry is written again later. A spare file, `room`, is then given
up, so that the ledger can go on. A rank that cannot rewrite its ledger as it starts keeps the old file. One that cannot write it at all
gives up its shards, and the status names it.

**Cost.** Each rank keeps a file of 256 kB more than its ledger. Reports have new members.

**Test.** `test_maps_can_be_read_while_the_disks_are_short` in `tests/audit/test_short_disks.py`, and
`tests/sim/scenarios/short_disks_test.cpp`.
