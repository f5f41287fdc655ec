# Raising `runs.count` to what `extend` had already run was refused for want of disk

**How it showed.** A study was extended from 2 runs to 400, and all counted. With `count = 400`, a start asked for 159 MB for new runs, though there were none.

**Found by.** A model-run test of the operator's tools.

**Cause.** The start counted the new runs from the last file's count, and not from the ledger's.

**Fix.** It counts from the larger of the two.

**Test.** `test_counted_runs_of_an_extension_need_no_more_disk`.
