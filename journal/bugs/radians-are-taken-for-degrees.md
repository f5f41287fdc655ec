# A mesh in radians was taken for degrees

**How it showed.** A flood of 760,000 m³ counted as 375.

**Found by.** A model-run test that followed earlier testers' leads.

**Cause.** The names `lon` and `lat` outweighed the units that the file stated.

**Fix.** Longitudes and latitudes in radians become degrees as they are read.

**Test.** `test_a_mesh_in_radians_is_not_taken_for_degrees`, in `tests/reported/test_field_sources.py`.
