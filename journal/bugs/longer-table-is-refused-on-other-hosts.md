# A longer table was refused on any host but the leader's

**How it showed.** Rows were added, and `runs.count` was raised. `quorra up` said to add rows, and took the edit back, every time.

**Found by.** A tester of other mends.

**Cause.** The leader judged the count by its own table, a moment before its supervisor stored the new one.

**Fix.** If the caller has more rows than the leader, it is told to ask again.

**Cost.** None.

**Test.** `test_a_table_and_its_count_grow_together_on_a_host_that_does_not_lead`.
