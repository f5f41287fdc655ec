# A partial run is forgotten by the next launcher

**How it showed.** A run finished after one step of four, and asked to be continued. The study stopped, but the next start completed it without a word. If the launcher was restarted while that job ran, it did not even stop.

**Found by.** A model-run test of the launcher.

**Cause.** The run had counted before its exit code was known. The launcher kept that fact in memory, and has no exit code for a job that it adopts.

**Mend.** Such a run no longer counts, since it has not [reached its declared end](../runs-of-any-length.md#the-run-must-say-where-it-ends). If it declares a false one, its job's ending is recorded on disk, and every report names it.

**Test.** `test_and_no_later_report_forgets_that_run`, in `tests/system/test_partial_runs.py`, and `tests/system/test_cut_runs.py`.
