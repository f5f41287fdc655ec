# A NetCDF grid was fed upside down, and not checked

**How it showed.** A raster whose y descends counted mirrored if it had a layer, CF's names for its axes, or was in a
group, although the study had a `[mesh]`.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The feed turned only grids whose axes were all plainly x, y and z. It sent any other as it lay, with no
centres.

**Fix.** `grid.py` knows an axis by CF's attributes, by its name or by auxiliary coordinates, in any group, and ignores
those of length 1. Time may be any axis, and layers are never taken for steps. HDF5 is read by the same rules.
Coordinates that cannot be placed, or a shape that is not the study's grid, refuse the run.

**Cost.** Such files need `--any-mesh`, if they were in the right order all along.

**Test.** `test_a_netcdf_grid_that_runs_north_to_south_is_not_counted_upside_down`, in
`tests/system/test_feed_mistakes.py`. `tests/system/test_feed_formats.py` has the other cases.

**A second case.** A mesh that is read from a file may itself begin in the north. Turning the array then had it refused,
and with `--any-mesh` misplaced. The array is now left as it is if only that fits the mesh. See
`test_a_raster_follows_a_mesh_that_is_read_from_a_file`.
