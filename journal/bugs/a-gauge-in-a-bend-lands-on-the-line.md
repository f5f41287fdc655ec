# A gauge in the bend of a poly-line landed on the line

**How it showed.** In a mesh of a river's lines and a floodplain's cells, a gauge on the floodplain got the river's cell.

**Found by.** A model's reading of the [change that took every linear cell](mesh-file-refuses-vtk-files-that-the-feed-reads.md).

**Cause.** Every cell that is not solid was closed into a polygon, which was harmless while a line had two points.

**Fix.** A line holds only the points on its segments, and a poly-vertex only its own.

**Cost.** None.

**Test.** `test_a_gauge_in_the_bend_of_a_line_is_not_on_it`, in `tests/reported/test_files.py`.
