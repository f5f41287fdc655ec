# An open dataset outlives an edit

**How it showed.** A stopped study's dataset gave the old return level after `quorra reweight`. A running study's hazard curve kept a withdrawn run. A map of change came from another baseline than its label said, and positions in metres were labelled as kilometres.

**Found by.** Model-run testers of the guide, of the readers and of the numbers.

**Cause.** Each way of reading compared its own few fields, or none.

**Mend.** One function compares the study's `basis` after every read. See [one identity](../current-maps.md#one-identity).

A dataset that had been closed went to the other extreme, and expired whole after any edit. It now compares a digest for each variable when it opens the file again, and reads its labels at the start. It could not be pickled without dask either, because of xarray's lock. `tests/system/test_lasting_datasets.py` shows both.

**Test.** `test_each_edit_with_every_kind_of_reader_open`, in `tests/system/test_current_results.py`.
