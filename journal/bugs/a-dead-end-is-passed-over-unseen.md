# A dead end is passed over unseen

**How it showed.** A script ran `find` on a folder above it, whose name it had worked out. It found no inputs, and its run counted.

**Found by.** Reading the design of dead ends.

**Cause.** The folder was a dead end, and `find` examines a link without following it, which leaves no trace.

**Still open,** with [two like cases](../job-watcher.md#what-remains). Name the place in the script.

**Test.** `test_find_that_starts_at_a_dead_end_misses_no_input`, in `tests/system/test_dead_ends.py`, is expected to fail.
