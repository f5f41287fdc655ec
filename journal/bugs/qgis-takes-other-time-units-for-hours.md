# QGIS took most time units for hours

**How it showed.** With `units = "sec"`, the step at 3,600 s was shown at 3,600 hours.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The export knew eight spellings, and passed on any other without a date.

**Fix.** It knows the usual spellings from nanoseconds to years, with or without a date, and converts to seconds those
that QGIS lacks. Units that are no length of time, such as iterations, cannot be converted, and the export says so.

**Test.** `test_qgis_gets_the_right_times` and `test_other_programs_read_the_times`, in `tests/system/test_readers.py`.
