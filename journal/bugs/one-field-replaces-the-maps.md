# An export of one field replaces the study's maps

**How it showed.** `quorra export --field speed` left a `maps.nc` without `depth`.

**Found by.** A model-run tester who followed up others' leads.

**Cause.** `--field` and `--percentile` did not need a file's name, as the other options that narrow an export do.

**Mend.** They need one.

**Test.** `test_an_export_of_one_field_spares_the_finished_studys_maps`, in `tests/reported/test_replaced_exports.py`.
