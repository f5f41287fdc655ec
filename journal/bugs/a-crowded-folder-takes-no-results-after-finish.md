# A folder in a crowded one takes no results after `finish`

**Found by.** A model-run test of the launcher.

**How it showed.** After `finish`, a run could not write in `../gauges`, which no script spelt, if 300 other folders lay beside that.

**Cause.** `finish` turns each dead end into an empty folder, but a crowded folder has one dead end for all its entries.

**Fix.** `finish` lists such a folder, and makes an empty one for each folder there that the user can write.

**Cost and limits.** Each run pays a `mkdir` for each. So this is done only in the two folders above the study file's, and only if the user can write those. Elsewhere the write still fails, and the folder must be in `links`.

**Test.** `test_a_folder_in_a_common_place_takes_results_after_finish`, in `tests/reported/test_crowded_folders.py`.
