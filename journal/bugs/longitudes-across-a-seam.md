# A cell on the date line lay at Greenwich

**How it showed.** `cell_x` of a cell from 179.5 to -179.5 was 0. A gauge in such a cell was refused.

**Found by.** A model-run test of the known issues.

**Cause.** Longitudes were averaged and compared as plain numbers.

**Fix.** In a mesh in degrees, both go by differences of longitude, taken the short way round.

**Test.** `tests/system/test_date_line.py`.

**Cost.** A study that began with the wrong `cell_x` must be begun again. No other cell's changes.
