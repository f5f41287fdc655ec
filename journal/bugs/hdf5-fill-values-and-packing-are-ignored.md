# Fill values and packed integers in HDF5 counted as data

**How it showed.** One file gave the right depths as `out.nc`, and -999 or raw integers as `out.h5`.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** Only the netCDF4 package applied a variable's attributes. meshio dropped them from XDMF's arrays too.

**Fix.** `decoding.py` masks and unpacks for NetCDF, HDF5 and XDMF alike. XDMF is no longer read through meshio, which
also ignored `Endian` and `Seek`. `run.send` now refuses floats that are still packed, as it did integers.

**Test.** `test_fill_values_and_packed_integers_in_hdf5_are_not_data`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.
