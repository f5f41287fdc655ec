# The page counted withdrawn runs

**How it showed.** After 21 of 59 runs were withdrawn, the caption and the manifest still gave 59. A held view went from 2.43 m to 1.13 m with no notice.

**Cause.** The page took `runs_without_weight` from the count only for a change from a baseline. A hold named an epoch, but every epoch is read with the present weights.

**Fix.** Every count and list leaves out the runs that the answer says have no weight. A hold also notes the weights' digest in the address. If an answer has
another digest, a banner and the caption say so, for the holder and for whoever opens the link.

**Test.** `tests/system/test_page_withdrawn_runs.py`.
