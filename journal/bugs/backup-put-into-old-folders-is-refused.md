# A backup was refused if it was put back into the ranks' old folders

**How it showed.** The backup was from after a crash. Both ranks said, falsely, that they had later runs, and advised emptying them.

**Found by.** A tester who tried to break [the mend for missed restores](missed-restore-of-live-backup-goes-unnoticed.md).

**Cause.** Data counted as put back only if its folder was new.

**Fix.** The stamp records its own inode and birth time, which no copy of it has.

**Cost.** The stamp has two more numbers.

**Test.** `test_a_backup_from_after_a_crash_can_be_put_back_into_the_ranks_folders`.
