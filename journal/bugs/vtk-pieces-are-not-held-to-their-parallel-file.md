# VTK's pieces were not held to their parallel file

**How it showed.** A `.pvti` that did not list its pieces' `vtkGhostType` counted with stale halos, and so did one with no marks at all.
Pieces in Float32, declared as Float64, counted as raw memory. Fortran's `Infinity` or `****` crashed the feed.

**Found by.** A tester of the clients.

**Cause.** VTK believes the parallel file, lays a grid's pieces over each other, and does not survive every word.

**Fix.** The feed gives VTK a parallel file that declares what the pieces have, and refuses pieces that differ. It joins a grid's values
itself, and those that two pieces own must agree. Words that are no numbers are refused before VTK sees them.

**Cost.** A grid's pieces are always read twice.

**Test.** `test_the_pieces_of_a_grid_give_their_owners_values` and `test_pieces_are_read_as_their_own_type_whatever_the_parallel_file_says`,
in `tests/system/test_feed_formats.py`.
