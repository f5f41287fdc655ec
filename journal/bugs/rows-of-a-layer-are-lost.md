# Rows and parts of a user's layer were lost

**Found by** a model's test of 0.6.0.

| How it showed | Cause | Mend |
|---|---|---|
| After `6" main`, 59 of 100 buildings were missing. `1,200` was read as 1. Decimal commas were refused. | GDAL's CSV driver joins lines until the quotes are even, and checks no row's width. | The reader of Quorra's other tables makes the rows, and GDAL sees only the shapes. A stray quote that a later one closes is valid CSV, so a value that holds whole rows is refused too. |
| A table of outlines with label points was read as points. | GDAL took whichever column came first. | A column of shapes comes first. |
| A building with a floor and a roof kept 104 of its 704 m². | `MakeValid` makes a hole wherever an even number of parts overlap. | Each part is mended alone, by the method `STRUCTURE`, and the parts are united. So are lines and points. |
| Most buildings had no name in the table. | `name` was taken even where it was blank. | The column that tells more features apart is taken, and a blank gets the feature's number. |
| A zipped shapefile, or one in Latin-1, was refused. So was a raster among a NetCDF file's variables. | Nothing asked GDAL for them. | They are read. |
| A raster that was cut short gave a total of 1,000 for 2,000. | NetCDF, ENVI and SQLite read zeros beyond the end. GDAL only warns of a GeoTIFF's lost tags. | The feed's check of a NetCDF file's length is used, the other two are measured against their headers, and such warnings refuse the file. |

Files of 12 raster and 9 vector formats were cut short by 3 bytes, by 40 and by half, and given to GDAL 3.6. That found the GeoPackage, and ERDAS's warning.

**A second test,** by another model, found two faults in these mends. A stray quote still took in rows if the table had pandas's index or trailing commas, since those columns were dropped before the separators were counted. They are now counted first.
And a zip file with several datasets at its top was refused, because the path that GDAL got ended in a slash. Shapefiles in one folder are now its layers, and any other mixture is refused by name.

**Cost.** A table of 100,000 points took 2.1 to 2.5 s of CPU time, for 1.6 to 1.9. As many polygons took 3.3 to 3.4 s, for 2.1. Both need about 55 MB more. Each was timed twice, on a busy machine.

**Not covered.** A text file that is cut within its last number, or between two features, looks whole.

**Test.** `tests/system/test_gis_inputs.py`.
