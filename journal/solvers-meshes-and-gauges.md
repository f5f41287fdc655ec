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
axis, which xarray does not provide for. A subclass of its `PandasIndex` that did so got an `IndexError` from versions 2023.1 and 2026.9. Even one that only gave a better
message would do harm: 2023.1 refused to subtract such a dataset from a plain one.

## What a tester who had not written it found

Each of 28 made files held a linear function of x and y, and went from the feed to a GeoTIFF, whose pixels were compared with that function.

- **A stretched raster had the wrong cells.** Edges at 0, 2, 4, 40 and 80 m became 0, 2, 12.5, 41 and 79, although the file gave them. The feed's check of the centres passed.
  Bounds, edges or corners are now used if every centre lies within them.
- **Of two rasters with the same names for their axes, the first was taken.** That is now refused. `mesh.part` chooses, as it does for a staggered grid or two HEC-RAS areas of one size, which had no remedy.
- **A `.vti` was refused at random, with no reason:** 2 times in 24. VTK's writer drops a last `_` from a name, and Python's temporary names may end in one.
- **A `.pvtu` that needs `--ids`, or has ghost nodes, could not be the mesh.** It now takes the rows that the feed takes. A lone `.vtu` with ghost cells still needs `mesh.ids` to leave them out.
- **Float32 northings made even rows uneven,** so a raster did not come back as its own pixels. Rows that are even to within that round-off are now made so.
- **With the wheel or the conda package, `QUORRA_PYTHON` failed** unless that Python had Quorra too, although our messages advise it. Their bundles now keep a copy of the package.

The public files of HEC-RAS and BASEMENT came out right, as did feet, slivers 0.1 mm wide, and exports to a full disk. Three limits remain. Outlines of values at nodes are cut where partitions
each have their own nodes. They are refused if float32 has folded a sliver. And `--gis` refuses a study that includes HEC-RAS's ghost cells.
