# One file that could not be opened or synced ended its rank at every start

**How it showed.** EIO from `open`, `fstat` or `fsync` of one shard's file, or from renaming the new ledger file, stopped the rank each time that it started. With two ranks no run counted again.
A failed listing ended a running rank. After a restore, so did a ledger file that could not be read.

**Found by.** Not recorded.

**Cause.** Only a failed read [counted as damage](unreadable-block-is-never-repaired.md).

**Fix.** These errors are now a `DiskFault`, and whoever can do without the file carries on. A file that recovery cannot open or sync is unreadable: it counts for nothing, is kept, and is tried again. A
file that cannot be removed stays. A ledger file that cannot be rewritten is appended to, if it is sound. After a restore, an unreadable ledger is assumed to hold the worst, which matters only if the rank's stamp
is newer than the backup.

A write or a sync that fails while the rank runs still ends it, because only a restart rereads everything from the medium. If the whole disk fails, the status gives the error and the study goes on without that rank.

**Cost.** A file that cannot be removed takes its room.

**Test.** In `test_damaged_files.py`, `test_a_file_that_cannot_even_be_opened_or_synced_is_rebuilt` and the two that follow it, and `test_an_unreadable_ledger_in_a_restored_study_is_fetched_again`. The scenarios
`Durability.FilesThatCannotEvenBeOpenedOrRemovedAreRebuilt` and `Durability.NothingIsLostIfNoCopyCanBeOpenedForAWhile`.
