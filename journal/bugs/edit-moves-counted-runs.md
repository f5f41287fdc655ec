# An edit of the times or the mesh moved runs that had counted

**How it showed.** After `time.step` went from 10 to 30, the values of 10 s were shown at 30 s, and a solver that followed `run.times` mixed both in one map. A renumbered mesh put every value in another cell.

**Found by.** Model-run tests of the solver's library, the operator's tools and the known issues.

**Cause.** The ledger compared runs' fingerprints only with each other, and a run that asked for the times gave none.

**Fix.** The leader compares an edit with the counted runs' fingerprints. A run that is told the times has declared them.

**Cost.** Times and meshes that a counted run has gone by can no longer be relabelled. Runs that are in flight do not bind an edit that comes before any has counted.

**Test.** `FixedKeys.*`, which requires every key to be classed, and `test_times_are_labels_until_a_counted_run_has_asked_for_them`.
