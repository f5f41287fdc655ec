# One host's later backup ruined a restore

**How it showed.** Three hosts had their own directories, and two backups each. One host was given its later one. Every `quorra restore` succeeded, but that host's
longer ledger won, and the study never served. Its roster won too, so [a rank that was drained between the two backups](host-without-ranks-ruins-restore.md) would have been retired.

**Found by.** A developer who read the check of [a directory that was not put back](forgotten-host-ruins-restore.md).

**Cause.** That check passed any copy, as if there could be only one backup.

**Fix.** `restore --invitation` refuses any directory whose ranks have started more often than the invitation says.

**Cost.** If the first host was off when the others were stopped for the backup, they need `--force`. So does a host on which a command, such as `quorra export`, was tried in vain during that stop.
The refusal names both cases. Copies of a running study need it anyway, and are not compared.

**Still open.** If it is the *first* host that has the later backup, each other host gets only a warning. If all the holders of a shard have older backups, the study then waits for it for ever.
It is no refusal, since one host's older backup does no harm, and may be all that there is. Each host is restored on its own, and cannot see what the rest will bring.
`test_a_later_backup_of_the_first_host_is_refused_or_serves`, in `tests/audit/test_known_issues.py`, is expected to fail.

**Test.** `test_a_later_backup_of_one_host_does_not_ruin_the_restore`, in `tests/audit/test_restoring.py`.
