# A dead end is passed over unseen

**How it showed.** A script ran `find` on a folder above it, whose name it had worked out. It found no inputs, and its run counted.

**Found by.** Reading the design of dead ends.

**Cause.** The folder was a dead end, and `find` examines a link without following it, which leaves no trace. Nor does any use on a job's further nodes, if the file system keeps no times of access.

**Mend.** The job's `find` follows its arguments first. What further nodes could reach unseen is copied, or the job is refused. A script that calls `find` by its full path gets copies of the places beside it and one level up, to 2,000 entries.

**Still open** for [other such walks](../work-directories.md#uses-that-leave-no-trace), such as `/usr/bin/find` further away. Name the place in the script.

**Test.** In `tests/system/test_dead_ends.py`: `test_find_that_starts_at_a_dead_end_misses_no_input`, and the two tests after it.
