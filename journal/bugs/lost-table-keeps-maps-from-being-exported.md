# Without the right table, whole maps could not be exported

**How it showed.** Every copy of the table with which the runs had been launched was lost. `quorra export` refused for good.

**Found by.** A developer, reading, and then a test.

**Cause.** [No export takes parameters from a table that differs from the ledger's digest](stale-table-wins-while-supervisors-are-paused.md), and none did without them.

**Fix.** An export to a file that you name leaves the parameters out. It says so, as does the file's `warning`. The study's own `maps.nc` is still not
written, since the old one may have the last record of them. That refusal names the other way.

**Cost.** A script that exports to a named file, on a host that is cut off from the right table, gets no parameters where it used to get an error.

**Test.** `test_a_table_that_the_ledger_lacks_is_not_served_and_can_be_put_right`.
