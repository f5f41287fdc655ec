# A host that had missed an edit put the old table back, and relabelled counted runs

**How it showed.** One host, with a directory of its own, was off while spare rows were edited and their runs were counted. After
a power cut, `quorra runs`, `export` or `run` was given there first. Runs that had inflows of 30 and 40 were then listed with 3 and 4,
in that host's `maps.nc` or on every host.

**Found by.** A tester of the operator's tools.

**Cause.** Every start, even a reader's, posted its own texts to the roster, where the latest won. It compared them only with those of
the hosts that answered before the servers started. An export took the parameters from its own directory.

**Fix.** Texts are now ordered first by how many runs the ledger has had with them, and only then by time. Before it extends a study
along its table, the leader hears the other hosts, notes the number, and tells them. Noting it afterwards was tried first, and was too late
while a host was silent. So an edit that was made in ignorance of some runs loses.
A start hears the hosts again once the study serves, and is refused if its file has lost. A reader posts nothing, and an export asks
the other hosts for the table.

**Cost.** The version of `roster/study` has a new form. Where hosts have their own directories, a start and the export of a study with a table call
each host once more, which takes up to 2 s if one is silent. An extension along a table calls them twice.

**Test.** `test_a_host_that_missed_an_edit_changes_no_counted_runs_parameters` and
`test_an_export_on_a_host_that_missed_an_edit_has_the_new_rows`, in `tests/audit/test_revisions.py`.
