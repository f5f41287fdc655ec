# `reweight` and `extend` edited by rules of their own

**How it showed.** After `reweight`, the next start undid `quorra concurrency`. It could not withdraw a run that `extend` had added, needed the mesh's original file, and refused a table of 0.4.0 that ended with empty rows. `extend` ran spare rows as they were before they had been corrected.

**Found by.** Model-run tests of the operator's tools and of a newcomer's path, and an audit.

**Cause.** `reweight` had its own reader, and recorded the steered concurrency as the file's. `extend` posted only the count.

**Fix.** Both take [the path of a start](../edits.md). The default concurrency follows only the machine that launches the runs, and only until it has been steered. `reweight` takes any `runs.count` up to the ledger's.

**Test.** `test_concurrency_survives_a_reweighting_and_a_restart`, `test_a_run_of_an_extension_can_be_withdrawn`, and `test_an_extension_takes_the_spare_rows_as_they_now_are`.
