# One odd value in a table kept the maps from opening

**How it showed.** With `inf` in the table, `quorra.open` called the answer malformed. With a name in Windows-1252, it
could not read `maps.nc`.

**Found by.** The independent review of 0.3.0, in its reviews of results and the launcher, and of the statistics.

**Cause.** JSON has no infinity, so it was sent as null. Bytes that are not UTF-8 were written as NetCDF strings.

**Fix.** Numbers that are not finite travel as text, and are numbers again in the dataset. A NaN is ranked last. A table
that is not UTF-8 is refused before the study begins, since its encoding could only be guessed.

**Test.** `test_no_accepted_table_keeps_the_maps_from_opening` and `test_a_table_may_hold_inf_or_nan`, in
`tests/system/test_recorded_parameters.py`.
