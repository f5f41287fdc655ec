# Dummy centres made volumes a thousand times too large

**How it showed.** A raster with 0 for the centres of its inactive cells, as Delft3D 4 writes, gave 6.4e7 m³ for 50,000.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** Corners were put halfway between all centres.

**Fix.** Such a `mesh.file` is refused if two neighbours have the same centre, and it gives no corners.

**Test.** `test_inactive_cells_at_the_origin_do_not_stretch_their_neighbours`, in `tests/reported/test_files.py`.
