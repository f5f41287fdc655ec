# The solver's own mesh, and gauges by their coordinates

**The problem.** In a trial with ANUGA and TELEMAC, the first thing to write was a converter from the solver's mesh to `.vtu`, although `quorra feed` read
those very files. A gauge had to be given by a cell's id, and only JSON over HTTP gave its runs' values.

## The mesh

| Option | Why not, or why |
|---|---|
| Readers in C++ | They would repeat the feed's, and could number the cells otherwise than it does. |
| A command that converts | One more step, and one more file that can go stale. |
| **The start runs the feed's readers, and stores the result as `.vtu`** | Chosen. The servers, the page and the exports read the copy, and need no Python. |

Only the last was built. With a load average of 60 on 32 cores, `quorra up` took 2.9 s from an `.sww` of 1,800 triangles, and 4.4 and 5.3 s from one of 2 million.

**A wrong guess.** We took for a table's points the first x and y that were as many as it needed. A test then gave a HEC-RAS file as many cells as corners, and the cells'
centres were taken for the corners. Coordinates on the table's own axis, or called centres, are now passed over.

A raster becomes quadrilaterals, since a study's definition has no place for a grid that its text does not give. A GeoTIFF notices that they are pixels. For the same
reason, `cells` and `crs` must still be written in the study file.

## Gauges

Every coordinator parses the study file, and some have no mesh. So a point is located once, when the study begins, and its cell is recorded in the `identity`, where the
gauges' ids already were. The names stay in the study file, and so can be corrected. We did not put the cells in the ledger's definition: that is for what may change, and has four encodings.

A corrected mesh that puts the point in another cell is refused, since the hydrograph would bear the name of a place that it is not from.
A gauge on nodes takes the nearest node of its cell. To interpolate would need three gauges' values for each.

## A percentile that the study does not list

`quorra.open(percentiles=...)` makes a dataset with those. To let `.sel(percentile=97)` work on any dataset, an index would have to name places beyond the end of its
axis, which xarray does not provide for. That was not tried.
