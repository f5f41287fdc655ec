# Steps that were never written count as zeros

**How it shows.** A solver makes its HDF5 or NetCDF array at full size, writes three of six steps, and exits with 0. The fed run counts, with zeros or dry ground in the last three.

**Found by.** A model's test of 0.6.0.

**Cause.** The number of steps was the array's shape, or the number of grids in the XDMF file.

**Fix.** The steps end with the last for which HDF5 has stored a chunk. The usual rule for short runs then applies. A last step that is all zeros or all fill values, and was written, still counts.

A model's test of that fix found two more cases. An array with nothing written at all still counted whole, and is now refused. And with NetCDF's filling off, an unwritten chunk gave uninitialised memory, which is not masked, so such an array is always looked into.

**What remains.** A step that is skipped before the last written one counts as its fill value. A contiguous array that is partly written, and a classic NetCDF file, have the same bytes as if the solver had written dry steps. Refusing every run that ends dry would refuse sound ones, so those need `--ended`.

**Cost.** NetCDF needs `h5py` if a file's last step has no value at all, or if a chunked array of fixed size has filling off.

**Tests.** `test_feed_unwritten.py`.
