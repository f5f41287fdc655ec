# An export replaced the user's own file

**Found by** a model's test of 0.6.0.

**How it showed.** An export of outlines to `project.gpkg` wiped the buildings in it. `quorra export houses.csv --at houses.csv` replaced the list of houses. Both succeeded without a word.

**Cause.** The draft was renamed over whatever had its name. Only an `.h5` file and the archive that was being read were looked at first.

**Mend.** `destination.cpp` lets an export replace only an empty file, or one that has the marks of an earlier export in its format. It looks before the work begins, and again if the file has changed by the end.
A GeoPackage must have no table but Quorra's. If a column was added to one, the old file is kept as `.old`. A plain NetCDF file must have a sound seal, because xarray hands the attribute `source` on to a user's analysis.
Even an earlier export is kept if the question or the study reads it. The study's own `maps.nc` is always replaced.

A list of the inputs alone would not do: a terrain model that the command does not name is lost just as easily.

**Cost.** An earlier plain NetCDF export is read once, for its seal.

**Not covered.** A CSV file, GeoTIFF or `--gis` file that was edited, and still has Quorra's headings or metadata, counts as an export.

**Test.** `tests/system/test_export_destinations.py`.
