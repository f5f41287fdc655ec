# By hand, `quorra feed --delete` removed the solver's terrain

**How it showed.** An XDMF file of one step had its level in `out.h5` and its bed in `terrain.h5`. After `=level - bed` was fed without a command,
`terrain.h5` was gone. A bed that was a field of its own went the same way.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** An array that only one step shows was taken for output.

**Fix.** Where nothing shows when the run began, [only what is plainly output](../feed-deletion.md) is deleted, and the feed names what it spared.

**Test.** `test_by_hand_only_the_named_arrays_go_with_an_xdmf_file`, in `tests/system/test_feed_deletion.py`. That guess has since [given way to `--outputs`](feed-by-hand-deletes-an-initial-state.md).
