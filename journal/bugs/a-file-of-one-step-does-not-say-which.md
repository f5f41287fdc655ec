# A file of one step did not say which

**How it showed.** After `quorra export --step`, NetCDF and XDMF files had neither the step nor its time. A GeoTIFF had
only the time.

**Found by.** A tester of the solver's side.

**Cause.** Those were written only along an axis of steps, which such a file lacks.

**Fix.** Every format has the attributes `only_step` and `time_of_FIELD`. In XDMF they are comments, like its other
facts.

**Cost.** None.

**Test.** `test_a_file_of_one_step_says_which_and_its_time`, in `tests/system/test_gis.py`.
