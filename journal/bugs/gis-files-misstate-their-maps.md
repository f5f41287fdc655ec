# Files for a GIS misstated bounds, indices, areas and places

**How it showed.** A level with no upper limit was "no data", like dry land. Between nodes whose main inputs were 0 and 2, pixels named input 1. An
outline's area was in square degrees. A grid of one row lay at (0, 0). An outline was cut where partitions met. Cells on the date line were painted
round the world.

**Found by.** Model-run tests of the exports, and a model's reading of their code.

**Cause.** In that order: every infinity was hidden; every map was interpolated; areas were taken from raw coordinates; GDAL's transform was written
only with a `crs`; nodes were never welded; longitudes were taken as given.

**Fix.** Only "never" is hidden. `Blending` says which values have anything between them. Areas use the projection of `cell_area`. One row gets a
local system. Seams are welded if the map agrees across them. An export's longitudes are unwrapped.

**Test.** `tests/reported` has one for each, in `test_replaced_exports.py`, `test_reading.py`, `test_exported_files.py` and `test_files.py`; and
`test_an_outline_in_degrees_has_the_area_that_a_total_has`.
