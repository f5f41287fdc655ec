# The report names the wrong withdrawn runs

**How it showed.** After `quorra reweight`, `maps.nc` left out run 2, and `report.txt` said run 0.

**Found by.** A model-run check of the known issues.

**Cause.** Only `quorra run` wrote the report.

**Mend.** One function writes both, and the report names the identity of its maps.

**Test.** `test_each_edit_with_every_kind_of_reader_open`, in `tests/system/test_current_results.py`.
