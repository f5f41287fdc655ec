# A raster that had only its bounds was mapped upside down

**How it showed.** An HDF5 file with north first, and `xmin`, `xmax`, `ymin` and `ymax`, counted unturned.

**Found by.** A model-run test of the known issues.

**Cause.** Bounds were not taken for a description of a mesh.

**Fix.** They are, and do not say which way up it is. So the run is refused without `--any-mesh`.

**Test.** `test_a_raster_that_has_only_its_bounds_is_not_mapped_upside_down`, in `tests/reported/test_fed_files.py`.
