# A GeoTIFF showed an earlier export when zoomed out

**How it showed.** A GIS had built pyramids for it. After a new export, any view at less than full size had the old epoch.

**Found by.** A tester of the clients and connectors.

**Cause.** GDAL trusts `NAME.tif.ovr`, however old.

**Fix.** An export renames that file to `NAME.tif.ovr.old`, and likewise an ERDAS `NAME.aux`.

**Cost.** None.

**Test.** `test_an_earlier_exports_pyramids_are_not_shown`.
