# The rows of a start that had failed could not be corrected

**How it showed.** A study was given a larger count and a wrong table, and its start timed out. The right table was then refused,
since it "changes the parameters" of runs that the study had never had.

**Found by.** A developer, reading, and then a test.

**Cause.** The rows that must not change were counted from the last study file, which is stored before the ledger hears of it.

**Fix.** They are the rows that have been noted on the stored table, which is done before the ledger takes them.
[The ledger's digest](stale-table-wins-while-supervisors-are-paused.md) has the last word, as before.

**Cost.** None.

**Test.** `test_rows_that_a_failed_start_never_gave_to_the_ledger_can_be_corrected`.
