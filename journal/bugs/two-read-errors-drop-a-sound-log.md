# Two read errors that passed made a rank drop a sound log

**How it showed.** With one replica, a log gave EIO for 50 ms, and did so again just after a later checkpoint. The only record of a run was deleted.

**Found by.** A model-run test of the ranks' files.

**Cause.** The epoch of a file's first error stood for the last that it could hold, though the file had since been found sound and had grown.

**Fix.** Each known segment is [judged by its own epoch](../last-copies.md). A bound is kept only for a file that a start could not read, which is never appended to.

**Test.** `test_two_read_errors_that_pass_cost_no_log`, and `ShardStoreTest.ALogThatWasMisreadLongAgoIsKeptWhenItIsMisreadAgain`.
