# Longitudes that wrap rotated a raster

**How it showed.** A NetCDF raster had the longitudes 358.5, 359.5 and 0.5. `quorra feed` refused it, and advised `--any-mesh`. With that, the
run counted with every column misplaced.

**Found by.** A tester of the clients.

**Cause.** The feed sorted the columns by their longitudes as plain numbers. A curved grid's direction was judged in the same way.

**Fix.** Longitudes that span more than 180 degrees are read in whichever range fits the study's mesh. If none does, the columns keep their
neighbours, from west to east. If they also go round the world, nothing says which is the first, and the order is in doubt.

**Cost.** Up to seven more comparisons with the mesh for each such file, and one for most.

**Test.** `test_longitudes_that_wrap_keep_their_places` and the one after it, in `tests/system/test_feed_formats.py`.
