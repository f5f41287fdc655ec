# The feed refused sound files of weather and surge models

Each test is in `tests/system/test_feed_sound_files.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A WRF file of several steps had "no grid" to be `mesh.file`. | Its coordinates have a time axis, which was not taken off. | The first step's are the mesh. | `test_a_wrf_file_of_several_steps_is_a_mesh` |
| `wrfout_d01_2020-01-01_00:00:00:T2` "held no steps". | The name ended at its first colon. | The colons of a time of day belong to the name. | `test_a_files_name_may_have_a_time_of_day` |
| ADCIRC's times could not be sent `@times`. | It copies a line of its control file into `units`, with the remark after `!`. | The remark is dropped. | `test_adcircs_remark_after_the_date_of_its_times_is_passed_over` |
| Every run died with a traceback where `python3` is 3.9. | Any Python with NumPy was chosen. | An older one than 3.10 is passed over, or named if the user chose it. | `test_a_python_that_is_too_old_is_passed_over_or_named` |
