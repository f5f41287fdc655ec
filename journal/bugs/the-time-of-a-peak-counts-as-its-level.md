# The time of a HEC-RAS peak counted as its level

**How it showed.** A plan with two outputs was fed `@last`. The map had 0.04 m for 289.5 m.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** The array's two rows, a level and its time, were taken for steps because some time in the file had two values.

**Fix.** An array's own labels of its rows come first, unless the axis is called time.

**Test.** `test_the_time_of_a_hec_ras_peak_is_not_mapped_as_its_level`, in `tests/reported/test_files.py`.
