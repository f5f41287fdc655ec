# A node wrote its lock's note into any file of the owner's

**How it showed.** A stranger kept exchanging a `--data-dir` with a folder of theirs, in which `rank-0.lock` was a link. A rank that
started meanwhile overwrote the first 128 bytes of that link's target.

**Found by.** A tester of the security.

**Cause.** To learn where its data really lay, the node turned the held folder's descriptor back into a name. That was the name of the
moment, which was not held, and the lock and the owner's record then went by it.

**Fix.** `real_path_of()` gives the path by which the folder is held.

**Cost.** None.

**Test.** `test_a_rank_takes_no_lock_by_a_name_that_its_folder_had_for_a_moment`, in `tests/audit/test_exchanged_folders.py`.
