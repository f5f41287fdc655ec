# What were not an array's coordinates shuffled it

**How it showed.** A NetCDF-4 file named `.h5`, with dimensions `x` and `y` but no coordinates, counted with nearly all its cells misplaced.
Another grid's falling `lat` turned an array upside down, if that grid was one larger each way. The edges of a
block of 6 by 7 by 8 cells were taken for the centres along its other axes.

**Found by.** A tester who tried to break [the earlier fix](coordinates-beside-an-array-are-not-followed.md).

**Cause.** NetCDF-4 stores a bare dimension as an array of zeros, and the sort by those was not stable. Any x and y that were one longer
than the axes were taken for their edges.

**Fix.** Bare dimensions are passed over, and the sort is stable. An axis that repeats a value and does not rise is in doubt. Edges on
dimensions of their own turn an array only if their names say that they are edges, or the study's mesh agrees. Where edges and
centres both fit, a `z` decides, or else the mesh.

**Cost.** An array that is in doubt for these reasons needs coordinates of its own, or `--any-mesh`.

**Test.** `test_bare_dimensions_are_no_coordinates` and the three after it, in `tests/system/test_feed_formats.py`.
