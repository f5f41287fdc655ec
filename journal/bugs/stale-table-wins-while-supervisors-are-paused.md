# An old table relabelled counted runs while the other hosts' supervisors were paused

**How it showed.** A host had missed an edit of spare rows, whose runs were then counted. While the other supervisors were paused,
`quorra up` there put its old table on every host, and `quorra export` wrote the old rows into `maps.nc`.

**Found by.** A tester of [the first fix](host-that-missed-an-edit-relabels-counted-runs.md).

**Cause.** Only the rosters knew which table the runs had, and asking them succeeded even if none answered. The ledger's run count was
then noted on whichever texts the host had.

**Fix.** The ledger holds a digest of the rows that its runs have, from the founding on, and the count grows only together with it.
A table is compared with it before a start succeeds, a count is noted on it, a run is launched, parameters are served, or maps are
exported. A leader whose table differs fetches another, or puts back the last that it saw agree. A command refuses.
If no host has the right table, `quorra up` takes it from the user.

**Cost.** A new operation in the ledger, `FixRows`, and a route, `/v1/table`, which a start calls twice. A command that cannot fetch
the right table now fails, and a leader that cannot answers requests for parameters with 503.

**Test.** `test_a_stale_edit_does_not_win_while_the_supervisors_are_paused`,
`test_a_stale_export_has_no_old_rows_while_the_supervisors_are_paused` and
`test_a_table_that_the_ledger_lacks_is_not_served_and_can_be_put_right`, in `tests/audit/test_revisions.py`;
`test_a_launcher_starts_no_run_from_a_table_that_the_ledger_lacks`; and
`LedgerTest.OfTwoExtensionsAlongDifferentTablesOnlyTheFirstCounts`.
