# A grid across the date line had cells round the world

**How it showed.** A WRF grid from 179.65 to -179.65 was refused against its own file. With `--any-mesh`, two of its columns covered the whole raster.
A global or polar mesh had the same streaks, and `cell_x` was near 0 for cells on the date line.

**Cause.** A cell's corners were put halfway between its neighbours' longitudes as plain numbers. The export joined up only a mesh that has a gap somewhere round the world.

**Fix.**
- A grid's longitudes are unwrapped before its corners are made. If it holds a pole, the corners are made from points in space.
- `outline_on_globe` gives a cell as a polygon with no jump, and with a side along any pole that it touches or surrounds. Rasters, outlines, areas and gauges all use it.
  The part of a cell that passes the raster's edge is painted at the other end.
- The feed shifts its longitudes by whole turns to those of the study's mesh. If the seam runs through any cell, it also compares them cell by cell,
  since such a cell's width of nearly 360 degrees made the fingerprint's tolerance very loose.
- `/v1/mesh` unwraps its longitudes and places its centres as an export does, so a running study gives the same `cell_x` as `maps.nc`.

**Weighed.** A fingerprint made from the true centres would be simpler, but stored studies would no longer recognise their meshes.

**Not covered.** Sides are straight in longitude and latitude, which distorts the few cells next to a pole. XDMF and the page still show a global mesh's cells on the seam as streaks.

**Tests.** `tests/system/test_meshes_on_the_globe.py`.
