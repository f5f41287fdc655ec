# Short reads made both holders delete sound checkpoints

**How it showed.** For some seconds, direct reads gave one sector each. Afterwards three or four of 18 shards had no checkpoint, and the study never went on.

**Found by.** A model-run test of the ranks' files.

**Cause.** A direct read that ended within the bytes skipped for alignment passed for the file's end. That made the file damaged, and a damaged file was removed at once.

**Fix.** A direct read that gives nothing is repeated as a plain one, and only the file's size tells its end. A damaged file is [only set aside](../last-copies.md).

**Test.** `test_short_reads_cost_no_file`, and `ArchiveTest.NoSeriesOfMisreadingsCostsThePresentOrAPin`.
