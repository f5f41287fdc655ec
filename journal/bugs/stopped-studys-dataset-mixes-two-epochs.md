# A stopped study's dataset mixed two epochs

**How it showed.** A dataset that had been closed gave a newer `maps.nc`'s values under its old manifest.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** xarray opens its path again whenever it has no handle.

**Fix.** It opens the file through a function that compares the epoch, the source and the labels with those that it
first saw, and raises `Expired` if they differ.

**Test.** `test_a_stopped_studys_dataset_stays_on_its_epoch` and
`test_a_stopped_studys_dataset_outlives_its_handle_but_not_its_labels`, in `tests/system/test_readers.py`.
