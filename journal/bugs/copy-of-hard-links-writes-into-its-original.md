# A restored copy of hard links overwrote its original's kept values

**How it showed.** A stopped study with one replica was copied with `cp -al`, and the copy restored. Both went on, and wrote checkpoints at one moment. The original never served again.

**Found by.** A model-run test of the ranks' files.

**Cause.** A start goes on appending to a sound archive, so both studies wrote at one offset of one file. The same mistake was in the spare file for the ledger, in small files that are
overwritten on a full disk, in etcd's data, in the nodes' logs, and in all that a running rank appends to.

**Fix.** Nothing is written to a file that has another name. A rank begins a new log or archive, and makes its ledger file anew. etcd's data and the nodes' logs are replaced by copies at a start.

**Cost.** One `fstat` for each append. A linked file cannot be overwritten on a full disk. A running etcd, and a running node's log, still write to a file that is linked after they started. Such a copy records no stop, so it starts only after a restore, which deletes its names for etcd's files and gives it locks of its own.

**Test.** `tests/system/test_hard_links.py` compares every file of the one study after the other has run.
