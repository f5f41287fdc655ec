# One host's later backup ruined a restore

**How it showed.** Three hosts had their own directories, and two backups each. One host was given its later one. Every `quorra restore` succeeded, but that host's
longer ledger won, and the study never served. Its roster won too, so [a rank that was drained between the two backups](host-without-ranks-ruins-restore.md) would have been retired.

**Found by.** A developer who read the check of [a directory that was not put back](forgotten-host-ruins-restore.md).

**Cause.** That check passed any copy, as if there could be only one backup.

**Fix.** `restore --invitation` refuses any directory whose ranks have started more often than the invitation says.

**Cost.** If the first host was off when the others were stopped for the backup, they need `--force`. Copies of a running study need that anyway, and are not compared.

**Test.** `test_a_later_backup_of_one_host_does_not_ruin_the_restore`, in `tests/audit/test_restoring.py`.
