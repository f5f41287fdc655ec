# The plan left out `maps.nc`

**Found by** a model's test of 0.6.0.

**How it showed.** `quorra plan` said that a study fits on a disk of 300 MB. All its runs counted, and it then ended as "refused", with no report, because `maps.nc` needed 432 MB.

**Cause.** The plan counted only the ranks. The report was written only after the file.

**Mend.** The plan and the start ask the export's own planning how large the file will be, and warn if it does not fit beside the ranks. They do not refuse, since the runs do not need it.
If there is no room at the end, the report is still written, the error says how to read the maps, and `quorra run` exits with 1.

**Not covered.** The projection in `quorra status` is still of the ranks alone. With footprints the file is compressed, and the plan gives only its least size.

**Test.** `test_a_study_whose_maps_do_not_fit_is_warned_of_and_has_its_report`, in `tests/system/test_export_faults.py`.
