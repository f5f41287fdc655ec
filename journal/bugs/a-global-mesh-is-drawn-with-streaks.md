# A mesh round the globe was drawn with streaks

**Found** when [a regional mesh's seam](a-grid-across-the-date-line-had-cells-round-the-world.md) was mended, and left as a known issue.

**How it showed.** The page and XDMF exports stretched each cell on the seam of the longitudes across the whole map.

**Cause.** A mesh that goes right round cannot be unwrapped, since the cells on its seam share points with both ends.

**Mend.** `close_seam` gives those cells copies of their points, on one side. In XDMF, a copy also gets its node's value. `/v1/mesh` has the copies in arrays of their own, so its other arrays are as they were.

**Not covered.** Sides are still straight in longitude and latitude, which distorts the cells next to a pole.

**Test.** `test_no_cell_is_drawn_across_the_world`, in `tests/system/test_meshes_on_the_globe.py`.
