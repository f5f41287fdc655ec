# A netCDF4 variable arrives changed

**How it showed.** With its mask off, a packed variable's fill value counted as a depth of 327.67 m. And values of `(x, y)` counted for ids of `(y, x)`.

**Found by.** A model-run tester of the clients.

**Cause.** Unpacked values were compared with the packed fill. The names of dimensions were read only from xarray.

**Mend.** A packed variable without its mask is refused, and netCDF4's names are read too.

**Test.** `test_a_packed_fill_value_is_missing_without_its_mask` and the next, in `tests/reported/test_clients.py`.
