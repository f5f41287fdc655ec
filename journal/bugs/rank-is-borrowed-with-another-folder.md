# A rank was borrowed with another folder, and given back without its runs

**How it showed.** A host had old folders or copies of another's ranks on its local disk. It ran those ranks, and runs were acknowledged. Their own
host then booted and took them back, and the only copies of those runs lay in folders that nothing named.

**Found by.** A tester of the operator's tools.

**Cause.** Any folder at the rank's path was taken for its own.

**Fix.** A rank's count of starts leaps when it starts in another folder than before. It is neither moved nor given back to a folder from before that.

**Cost.** A rank that was borrowed with a copy is drained into a new one on its own host, where its old folder is left.

**Test.** `test_a_rank_that_was_borrowed_with_a_copy_of_its_folder_keeps_that` and `test_a_rank_is_not_borrowed_with_a_folder_that_it_has_left`.
