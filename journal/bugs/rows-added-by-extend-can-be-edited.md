# The rows of runs that `quorra extend` added could be edited

**How it showed.** Runs that had inflows of 3 and 4 were listed in `maps.nc` with 300 and 400.

**Found by.** The independent review of 0.3.0, in its reviews of operations, of results and the launcher, and of the
statistics.

**Cause.** A start compared only as many rows as the study file's `runs.count`. The larger count was in the ledger
alone, which a stopped study cannot read.

**Fix.** Before a coordinator submits a larger count, it notes that count in the roster. A start compares that many
rows, and does so again once it has heard the other hosts. Comparing the whole table would have been simpler, but would
forbid the editing of spare rows.

**Cost.** A new item in the roster.

**Test.** `test_parameters_of_runs_added_by_extend_never_change` and
`test_spare_rows_may_be_edited_while_the_study_is_stopped`, in `tests/system/test_recorded_parameters.py`.
