# An earlier release's maps pass for current

**How it showed.** After an upgrade, a finished study still gave estimates for a kept field, and return levels of arrival times that had since been mended.

**Found by.** Two model-run tests of upgrades.

**Cause.** `made_from` had nothing of the program that wrote the file.

**Mend.** It begins with a version of the export's contents. A finished study whose file cannot be written again still gives it, with a warning that names the cause.

**Test.** `test_the_maps_of_an_earlier_release_are_out_of_date` and the next, in `tests/system/test_stored_studies.py`.
