# One host that missed a restore undid it, or ruined it

**How it showed.** One host's `--data-dir` was not put back. Its longer ledger was adopted at the first start, and
copied to the restored ranks.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** Nothing told a folder of the backup from one that had gone on, until a restored leader had added an entry.

**Fix.** Each rank counts its starts and stops, in the roster and then in a `stamp` in its folder. In a new timeline it refuses a
folder that has been started or stopped more often than the backup knows, and has runs beyond the backup's high-water mark. The
mark alone would refuse a sound backup that was made after a crash. To keep the newer data, the user gives `quorra
restore --force` on the restored directory.

**Cost.** Two more synced writes when a rank starts or stops. Restoring only the directory, to keep newer data, takes a second
command. A copy of a running study [took more](missed-restore-of-live-backup-goes-unnoticed.md).

**Test.** `test_a_host_that_missed_the_restore_can_be_put_right`,
`test_data_that_is_newer_than_the_backup_is_taken_only_on_request`, and
`test_a_backup_from_after_a_crash_is_restored_though_its_mark_trails`. Two older tests now remove the stamp, so that
they still test the terms.
