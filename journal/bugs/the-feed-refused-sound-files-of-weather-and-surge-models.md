# The feed refused sound files of weather and surge models

Each test is in `tests/system/test_feed_sound_files.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A WRF file of several steps had "no grid" to be `mesh.file`. | Its coordinates have a time axis, which was not taken off. | The first step's are the mesh. | `test_a_wrf_file_of_several_steps_is_a_mesh` |
