# Python takes a transposed or packed array

**How it showed.** Values of `(time, x, y)` counted for ids of `(y, x)`, on a square grid. So did a netCDF4 variable of floats whose scaling was switched off.

**Found by.** A model-run test of the solver's library.

**Cause.** The order of dimensions was compared only if both had the same ones. Any floats from netCDF4 were taken for unpacked.

**Mend.** The dimensions that both have must be in one order. A variable with a scale is taken only if its reader says that it applies that.

**Test.** The last two, in `tests/system/test_sent_values.py`.
