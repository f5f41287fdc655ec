# A damaged `maps.nc` was read as other numbers

**How it showed.** One bit was changed in a map. `quorra.open` took the file for current, and returned the wrong value.

**Found by.** Not recorded.

**Cause.** HDF5 has checksums for its own structures, but for the values only if they are stored in chunks.

**Fix.** Every numeric variable is stored in chunks of up to 4,096 values, each with a Fletcher checksum, which any NetCDF-4 reader
verifies. Reading a damaged chunk fails, and `quorra export` writes the file again.

**Cost.** A slice reads whole chunks, and the file is a little larger.

**Test.** `test_damaged_maps_are_never_read_as_other_numbers`.
