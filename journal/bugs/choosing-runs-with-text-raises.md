# Choosing runs of a stopped study raised IndexError for text

**How it showed.** `maps.parameter_storm[[0, 2]].values` raised, with Debian's netCDF4.

**Found by.** A model-run test of the clients.

**Cause.** netCDF4 makes a stride of evenly spaced indices, and has none for strings.

**Fix.** Text is read as a whole range, and chosen in NumPy.

**Test.** `test_any_runs_text_is_read_from_a_stopped_study_however_often_it_is_opened`, in `tests/system/test_results.py`.
