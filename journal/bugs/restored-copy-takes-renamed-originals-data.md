# A restored copy took the data of an original that had been renamed

**How it showed.** A study with `--data-dir` was backed up and then renamed. A copy of the backup was restored and
exported. It took the original's ranks, and the original could no longer start.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The original was looked for only at the path in the backup's `origin`.

**Fix.** `NAME.timeline`, beside the data, records where the study was when the node last started, and `quorra restore`
looks there too. One that has not been started since it was renamed [took more](copy-takes-data-of-original-it-cannot-find.md).
etcd's data has no owner any more, or a copy whose ranks were refused would still have taken that. If a copy has taken the
data and was then deleted, `quorra restore --force` takes it back.

**Cost.** A new format for that file, which now has a checksum.

**Test.** `test_a_copy_does_not_take_the_data_of_an_original_that_was_renamed`, and the two that follow it.
