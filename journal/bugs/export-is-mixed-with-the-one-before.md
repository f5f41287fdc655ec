# An export was read with parts of the one before, or destroyed it

**How it showed.** SQLite applied an old `-wal` file to a new GeoPackage, and GDAL showed an old `.aux.xml`'s statistics. A failed XDMF export had
already removed the old description. A renamed description showed the next export's arrays.

**Found by.** Model-run tests of the exports, and a model's reading of their code.

**Cause.** Only a GeoTIFF's pyramids were set aside, nothing was put back, and all XDMF exports had the same paths inside.

**Fix.** `SetAside` moves every side file, and an XDMF export's two files, and puts them back on failure. A kill in that moment leaves them under
names that end in `.old`. A description names its arrays by a digest of their runs and study.

**Test.** `test_an_export_is_not_mixed_with_the_pending_edits_of_the_last`, `test_a_gis_does_not_get_the_statistics_of_an_earlier_export`,
`test_a_failed_xdmf_export_spares_the_earlier_one` and `test_a_renamed_xdmf_export_never_shows_later_maps`, in `tests/reported`.
