# The feed passed over meshes and times that it did not know

**How it showed.** Files of HEC-RAS and TUFLOW FV, and UGRID files without face coordinates, counted on a mesh whose cells were in
another order. A north-up raster counted upside down if it had only a `GeoTransform`, or coordinates called `x_coord` or `lons`. HEC-RAS's
minutes passed for hours, and D-Flow FM's class numbers for metres. The feed's advice for HEC-RAS's maxima, `@1:`, sent their times as levels.

**Found by.** Trials with other programs' public files.

**Cause.** To find no coordinates was taken to mean that the file had none, and nothing read an array's units or flags.

**Fix.** [What a file describes is read, or refused](../feed-mesh-and-times.md).

**Cost.** 0.13 s for each file of a million faces whose centres must be found from their corners.

**Test.** `tests/system/test_feed_meshes.py`. Of its first 111 cases, 92 failed before.
