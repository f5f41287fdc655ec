# `--any-mesh` changed where the values went

**How it showed.** An array that the feed had offered to take as it was counted transposed. With `mesh.file`, the runs that had the mesh's
very size kept their order, and the others were turned over. XDMF's steps without the `--ids` array were sent unsorted.

**Found by.** A tester of the clients.

**Cause.** A grid was turned whatever the doubt. Its order was chosen for each run, by the fingerprint that the option says not to trust.
Absent ids were taken for none asked for.

**Fix.** An array in doubt is left as it is. The order is chosen by the directions of the mesh's own axes, and the run is refused if neither
order has those. A step that shares the first's mesh shares its ids, and any other must have its own.

**Cost.** With `--any-mesh`, each feed reads `mesh.file`.

**Test.** `test_an_order_that_is_in_doubt_needs_any_mesh`, `test_a_raster_of_any_size_follows_the_order_of_a_mesh_in_a_file` and the next,
in `tests/system/test_feed_formats.py`.
