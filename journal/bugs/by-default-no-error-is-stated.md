# By default no error was stated

**How it showed.** With no `error`, 200 runs left cells up to 11.5 points off. `maps.nc` had no statement.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** Only a study that chose its error had one.

**Fix.** Every study has a statement. Without `error`, it gives the worst certified bound at each percentile, rounded
up, and where that is.

**Cost.** Every export reads every cell's bound once, as those with `error` already did.

**Test.** `test_a_study_with_no_error_key_keeps_the_bounds_that_it_states`, and `test_live_maps_and_files_state_the_same_error`.
