# A read outwaits its patience

**How it showed.** With `patience=2`, and each of a rank's reads held for 20 s, reading kept values had neither returned nor raised after 3 minutes.

**Found by.** A model-run tester of the clients.

**Cause.** The patience began afresh at each timeout, even after the servers had given up on the rank.

**Mend.** It never begins afresh. A patience that is given covers slow answers too. The default counts from the first failure, since a sound read of a large study can take minutes, and the servers fail one that makes no progress.

**Test.** `test_a_read_from_a_hung_disk_raises_after_its_patience`, in `tests/reported/test_clients.py`.
