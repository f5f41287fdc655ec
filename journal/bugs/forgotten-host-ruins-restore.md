# One host whose backup was not put back ruined a restore

**How it showed.** Three hosts had their own directories. Every `quorra restore` succeeded, but the forgotten host's longer ledger won, and the
study never served.

**Found by.** A tester of the operator's tools.

**Cause.** A rank was judged by its own directory, which on that host was as new as the rank.

**Fix.** `restore --invitation` refuses a directory that is no copy, if its ranks have started more often than the invitation says.

**Cost.** None.

**Test.** `test_a_host_whose_backup_was_not_put_back_does_not_ruin_the_restore`.
