# A damaged `maps.nc` was read as other numbers

**How it showed.** One bit was changed in a map. `quorra.open` took the file for current, and returned the wrong value.

**Found by.** Not recorded.

**Cause.** HDF5 has checksums for the values only if they are stored in chunks.

**Fix.** Every numeric variable is stored in chunks of up to 4,096 values, each with a Fletcher checksum, which any NetCDF-4 reader
verifies. Reading a damaged chunk fails, and `quorra export` writes the file again. A tester then showed that those leave out the chunks' index
and all texts, and accept a chunk of zeros. So the file also ends in a checksum of all of it, which `quorra.open` checks first, as does a dataset that outlives its study. It
writes a damaged file again if it can, and otherwise raises. Other programs check only the chunks.

**Cost.** A slice reads whole chunks, and the file is a little larger. An export reads the file back once, and so does each `quorra.open` of a stopped study.

**Test.** `test_damaged_maps_are_never_read_as_other_numbers` and `test_damage_that_netcdf_does_not_see_is_mended`.
