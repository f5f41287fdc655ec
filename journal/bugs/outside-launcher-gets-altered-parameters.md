# A launcher of your own got altered parameters

**How it showed.** The row `0042,5,9007199254740993` reached the solver as `42.0`, `5.0` and `9007199254740992.0`.
`maps.nc` rounded the seed too.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** Whatever parsed as a double became one.

**Fix.** JSON has a number only where that prints back as the table's text. Each column has one type, the narrowest that
keeps all its values, which Python and the files both use.

**Cost.** A table's `1.50` is now a string in JSON, and a column of whole numbers is int64 in files.

**Test.** `test_a_launcher_of_your_own_gets_the_tables_values_as_written` and
`test_a_parameter_reads_the_same_live_and_from_the_file`, in `tests/system/test_recorded_parameters.py`.
