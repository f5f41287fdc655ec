# The page said "never" at a cell that every run flooded

**How it showed.** With five runs, the sampling error of an arrival time has no limit. The readout and the legend said "never".

**Found by.** A model-run test of the page.

**Cause.** Every infinity in a field of times was called never. That was meant only for the worst return level.

**Fix.** An error is "never" only where the estimate and its whole interval are. The legend calls its grey "no limit".

**Cost.** None.

**Test.** `test_a_cell_that_every_run_floods_is_not_labelled_never`, in `tests/reported/test_live_page.py`.
