# A socket among a run's results failed the study

**How it showed.** A run left a Unix socket in its copy of a listed folder. That folder's results never arrived, and `quorra run` exited with 1.
A named pipe failed the study too, if the project was on another disk.

**Found by.** A model's test of [the syncing of results](results-did-not-reach-the-users-folder.md), before any release had it.

**Cause.** Every new entry was taken for a result. A socket cannot be opened for a sync, and neither kind can be copied.

**Fix.** They hold no data, so the collector deletes them.

**Test.** `test_a_socket_or_a_pipe_that_a_run_leaves_is_no_result`, in `tests/system/test_collection.py`.
