# `quorra up` on an empty disk begins a second study

**How it showed.** One of three hosts lost its directory, and was given its usual `quorra up`. It served 0 of 5 acknowledged runs.

**Found by.** A model-run audit of the whole cluster under faults.

**Cause.** Any vacant path was taken for a new study's. All that knew better was in the directory.

**Fix.** Each host keeps [a note in the home](../guesses.md#a-vacant-path), and a start refuses a vacant path whose study is on an unmounted disk, or has not been stopped on other hosts.

**What cannot be mended.** A user begins afresh by stopping a study, deleting its directory, and giving `quorra up`. If the directory of a stopped study is lost instead, that command finds the same vacant path,
the same home, and no host that answers. It cannot refuse the one and obey the other. The new study has another id and secret, so it neither joins nor changes the old one's other directories.

**Cost.** One small file in the home for each machine and study, unless that is on the root file system and has one directory.

**Test.** `test_missing_directories.py`. The storm in the audit's `table_edited` no longer spares the editing host from power cuts.
