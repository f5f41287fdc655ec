# Files for a GIS

**The problem.** GDAL took `depth(percentile, step, cell)` in `maps.nc` for a picture, so a grid of 20 by 20 cells with 10 steps came out 400 wide
and 10 high. QGIS's mesh reader, MDAL, needs UGRID. meshio could not read the XDMF at all. None of these readers knows an axis of percentiles, and
scripts rely on the variables of `maps.nc`.

| Option | Why not, or why |
|---|---|
| Give `maps.nc` the dimensions y and x | It breaks every script that selects by `cell`. |
| Add a second, reshaped copy of each variable | It doubles a file of 84 GB. |
| Add HDF5 virtual datasets, which are reshaped views | They cost no space, but need HDF5 1.10. We would not risk the main result in older readers. GDAL would still list the 400 by 10 variables first. |
| **Leave `maps.nc` alone, and export other files** | Chosen. Each has one mesh, one time axis, and a name for each map, such as `depth_p99`. |

The first three were not built. So GDAL still misreads `maps.nc` itself, and the guide says to use an export.

**GeoTIFF is written directly.** GDAL would bring its many libraries into a program that must install without root. libtiff wants whole strips, while
an export fetches blocks on eight threads in the order of the shards. Without compression every value's offset is known beforehand, so the writer is a header and
`pwrite`. On a busy machine, a million cells and 4 steps took 2.3 s as GeoTIFF, 2.5 s as a NetCDF raster and 2.2 s as `maps.nc`, in one try of each.
GDAL read back a BigTIFF of 4.4 GB and 1,096 bands, whose last band was right.

**The reference system was at first passed on, and never interpreted,** to spare PROJ and its database. A code that did not exist was then noticed
only in the GIS, so PROJ now reads it.

**Never becomes no data** in these files, because a colour ramp that is fitted to infinity shows nothing. `maps.nc` and XDMF keep the infinity.

**XDMF lists a grid's cells one by one,** since meshio has no structured meshes. That adds 40 bytes for each cell of a flat grid, once, beside 88 for
each cell and step. meshio also refused the element that gave each array's units, which is now an attribute.

## Pixels and outlines from any flat mesh

A trial with ANUGA and TELEMAC ended in a UGRID file, while a flood study's client asks for a GeoTIFF and polygons.

| Choice | Options that were not built, and why |
|---|---|
| Maps are chosen by their names, with `--map`. Names come from one list of each variable's axes. | An option for each dimension: every new dimension would need another, and none could choose a bound. |
| Blocks wait in a nameless file until the maps are whole. | Fetching map by map makes a rank rebuild its slabs for each. Holding them all breaks the bound on memory. |
| A pixel has the value at its middle, as in GDAL. | A mean over the pixel is no percentile of anything, and has no bounds. |
| Outlines are a GeoPackage, through SQLite, which PROJ already brings. | Standard GeoJSON must be in WGS 84, and the shift of datum needs grids that we do not ship. A shapefile is four files, which cannot be replaced at once. |
| Rings are traced by which faces share a side. | GEOS would be a new library, and would need every wet cell as a polygon. It is the tests' reference instead. |

On nodes, a level of 0 passes exactly through every dry node, where rings would touch themselves. So a crossing keeps 1e-5 of a side's length from each
node, which removes all such cases. On cells, repeated points are welded and hanging nodes inserted first, or a quadtree would come out as loose squares.

Seconds for the whole command, three times each, with a load average of 60 on 32 cores. The map was noisy, and gave 13,817 polygons on cells and 3,096 on nodes, all valid by GEOS.
Their area and that of the pixels above the level differed by under 0.01%. The large rasters have 4 million pixels.

| | 1,800 triangles | 2 million, on cells | 2 million, on nodes |
|---|---|---|---|
| All 22 maps as NetCDF, to compare | 0.37-0.39 | 2.3-3.1 | 1.6-2.0 |
| All 22 as GeoTIFF | 0.16-0.21 | 2.7-2.9 | 2.9-3.2 |
| One as GeoTIFF | 0.17-0.23 | 1.7-2.0 | 1.5-1.9 |
| One as outlines | 0.16-0.22 | 1.7-1.8 | 1.2-1.4 |
| 50 gauges as CSV, of one run | 0.32-0.34 | 0.35-0.44 | 0.34-0.38 |

One map costs over half as much as 22. `--map` still fetches all the maps of the fields that it names, and the mesh is still read.
