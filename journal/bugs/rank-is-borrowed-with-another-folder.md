# A rank was borrowed with another folder, and given back without its runs

**How it showed.** A host had old folders or copies of another's ranks on its local disk. It ran those ranks, and runs were acknowledged. Their own
host then booted and took them back, and the only copies of those runs lay in folders that nothing named. If `nodes/` was a link to each
host's local disk, the ranks were even borrowed empty.

**Found by.** A tester of the operator's tools.

**Cause.** Any folder at the rank's path was taken for its own, and a rank without `--data-dir` could always move.

**Fix.** A rank's count of starts leaps when it starts in another folder than before. It is neither moved nor given back to a folder from before that.
A folder behind a link is treated as one under `--data-dir`, and `down` names it too. A tester found two more ways in: a stop before the host
booted, and a rank that returned to a folder that it had left. The first now leaves the rank borrowed, and the second leaps too.

**Cost.** A rank that was borrowed with a copy is drained into a new one on its own host, where its old folder is left.

**Test.** `test_a_rank_that_was_borrowed_with_a_copy_of_its_folder_keeps_that` and `test_a_rank_is_not_borrowed_with_a_folder_that_it_has_left`, and `test_a_rank_behind_a_link_to_a_local_disk_is_not_borrowed`.
