# One host's later backup ruined a restore

**How it showed.** Three hosts had their own directories, and two backups each. One host was given its later one. Every `quorra restore` succeeded, but that host's
longer ledger won, and the study never served. Its roster won too, so [a rank that was drained between the two backups](host-without-ranks-ruins-restore.md) would have been retired.

**Found by.** A developer who read the check of [a directory that was not put back](forgotten-host-ruins-restore.md).

**Cause.** That check passed any copy, as if there could be only one backup.

**Fix.** `restore --invitation` refuses any directory whose ranks have started more often than the invitation says.

**Cost.** If the first host was off when the others were stopped for the backup, they need `--force`. So does a host on which a command, such as `quorra export`, was tried in vain during that stop.
The refusal names both cases. Copies of a running study need it anyway, and are not compared.

**The other way round.** If it was the *first* host that had the later backup, each other host got only a warning, since one older backup does no harm, and may be all that there is.
But with two of them the study waited for ever, and a host cannot see what the rest will bring. So that is now refused too, unless forced. The same comparison, `compare_stops`, refuses
an older folder in a `--data-dir`, and a gathered folder of any other stop.

**Test.** `test_a_later_backup_of_one_host_does_not_ruin_the_restore`, in `tests/audit/test_restoring.py`. In `tests/system/test_copies.py`,
`test_gathered_folders_of_another_stop_are_refused` and `test_data_that_is_older_than_the_backup_is_refused`.
