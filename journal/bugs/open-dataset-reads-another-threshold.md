# An open dataset read another threshold's map

**How it showed.** After `quorra export --exceed 0.5` and a stop, the map for 5.5 was that for 0.5.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The dataset turned to `maps.nc`, and read it by position, though the file had one threshold more.

**Fix.** It finds its own thresholds in the file by their values.

**Test.** `test_an_open_dataset_keeps_its_thresholds`, in `tests/system/test_readers.py`.
