# Running servers reported a table's old rows

**How it showed.** Spare rows were edited while the servers were up. The solvers got the new values, and the API showed
the old.

**Found by.** The independent review of 0.3.0, in its reviews of operations, and of results and the launcher.

**Cause.** A coordinator keeps the table that it started with.

**Fix.** A changed row is refused until the servers have been stopped. They cannot safely take it up while they run:
hosts hear of it at different times, and any of them may be asked meanwhile to extend the study.

**Cost.** Editing spare rows needs `quorra down`.

**Test.** `test_servers_that_stay_up_give_the_parameters_that_were_used`, in `tests/system/test_recorded_parameters.py`.

**A second case.** A host that was cut off while the others were stopped, and the table was edited, kept its coordinator
running. When that came to lead, it gave the old rows. A coordinator now takes them from the study's latest definition. See
`test_a_coordinator_that_missed_an_edit_of_spare_rows_gives_the_new_ones`.
