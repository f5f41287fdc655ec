# A restored copy took the data of an original that it could not find

**How it showed.** A study with `--data-dir` was backed up and renamed. A copy of the backup was restored elsewhere, and took the
original's ranks. It did so even while the original ran, if that had lost its locks.

**Found by.** Not recorded.

**Cause.** A restored study inherited whatever its earlier timelines had owned. Only `NAME.lock` showed that the data was in use,
and that was a plain lock.

**Fix.** `NAME.lock` has a heartbeat, like every node's lock. A renamed directory cannot be found, but the data shows whether it is
a copy: `NAME.timeline` and the `stamp` both record the inode numbers and birth times of its folder and of the study's directory. A
restored study inherits data that is a copy. It inherits the original's own only if it is that directory, has been put at its path,
or is told to with `quorra restore --force`.

**Cost.** New formats for those three files. With `--data-dir`, a node has one more thread, and starts 3 s later after a power cut. To
restore only the directory, at another path, takes the second command even if no run is newer.

**Test.** `test_a_copy_leaves_the_data_of_an_original_that_was_renamed_and_not_started`, and the one after it. Two older tests had a
copy take such data unasked, and now give `--force`.
