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

**The reference system is passed on, and never interpreted,** since that would need PROJ and its database. The cost is that a code that does not
exist is noticed only in the GIS. The NetCDF file gives an EPSG code in the attributes that GDAL and MDAL read, but cannot give CF's own
description of the projection.

**Never becomes no data** in these files, because a colour ramp that is fitted to infinity shows nothing. `maps.nc` and XDMF keep the infinity.

**XDMF lists a grid's cells one by one,** since meshio has no structured meshes. That adds 40 bytes for each cell of a flat grid, once, beside 88 for
each cell and step. meshio also refused the element that gave each array's units, which is now an attribute.
