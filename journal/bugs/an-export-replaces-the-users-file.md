# An export replaced the user's own file

**Found by** a model's test of 0.6.0.

**How it showed.** An export of outlines to `project.gpkg` wiped the buildings in it. `quorra export houses.csv --at houses.csv` replaced the list of houses. Both succeeded without a word.

**Cause.** The draft was renamed over whatever had its name. Only an `.h5` file and the archive that was being read were looked at first.

**Mend.** `destination.cpp` lets an export replace only an empty file, or one that has the marks of an earlier export in its format. It looks before the work begins, and again if the file has changed by the end.
A GeoPackage must have no table but Quorra's. If a column was added to one, the old file is kept as `.old`. A plain NetCDF file must have a sound seal, because xarray hands the attribute `source` on to a user's analysis.
Even an earlier export is kept if the question or the study reads it. The study's own `maps.nc` is always replaced.

A list of the inputs alone would not do: a terrain model that the command does not name is lost just as easily.

**Cost.** An earlier plain NetCDF export is read once, for its seal.

**A second test,** by another model, found that `gdalwarp` and xarray hand on the marks of a GeoTIFF and of a `--gis` file, so the user's own rasters were still replaced.
Both formats now end with a seal of 16 bytes, which has another seed than an archive's. A file with the marks and no sound seal is kept as `.old`. It is not refused, because 0.6.0's exports have no seal, and a GIS may add pyramids to a file.
That costs one more reading of the new file, and one of the old.

**Not covered.** A CSV file that was edited, and still has Quorra's headings, counts as an export, since it has no room for a seal. So do outlines whose polygons were edited.

**Test.** `tests/system/test_export_destinations.py`.
