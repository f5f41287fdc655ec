# The feed did not follow coordinates that lay beside an array

**How it showed.** Rasters counted upside down: NetCDF with `y(ny)`, and HDF5 with plain `x` and `y` if those had two axes, if time had a
label, or if `mesh.file` had the array's own order. A run with renumbered cells counted, though its file had each cell's x and y.

**Found by.** A tester of the clients.

**Cause.** Only HDF5 looked beside the array, and for one shape. What it found could move the values, but was never checked.

**Fix.** In both formats, whatever has the role of x or y and fits the array is treated as if the array named it: by its axes' names, or
else by their sizes. So are a UGRID mesh's coordinates, and a grid's edges.
At first that also sorted a river's nodes by their chainage, so a lone `x` must now run one way.

**Cost.** Such coordinates must now agree with the study's mesh, or the feed needs `--any-mesh`.

**Test.** `test_hdf5_is_placed_by_any_x_and_y_that_fit_it`, `test_an_array_is_placed_by_its_coordinates` and their neighbours, in
`tests/system/test_feed_formats.py`.
