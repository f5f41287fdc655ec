# One wrong answer from the file system made ranks destroy sound files

**How it shows.** In each case the fault passed, and had changed no byte. By default all copies are on one file system, so it struck them all.

| For a while | What happened |
|---|---|
| Logs, checkpoints, archives or handoffs seemed empty or cut short at a start | They were deleted. |
| Logs had an older size at a start | They seemed older than their checkpoint, and were deleted. |
| A listing lacked the newest logs | New logs got their names, and replaced them. |
| The ledger file had an older size, or seemed missing | It was replaced by what could be seen. |
| Unreadable handoffs then gave `EDQUOT` on `open` | The job ended early, its files were taken for read, and they were deleted. A scrub that ended so also counted as done. |
| A running rank's log had a size of 0 in some calls | New records were written over the first ones. |
| Logs seemed short, or handoffs missing | Nobody looked again, so the study waited until its ranks were restarted. |

**Found by.** A model's test of 0.6.0, on real processes. Reading the code showed two more. A running keeper deleted an unreadable handoff of its own if it then seemed empty, and a start went on appending to an archive that seemed short.

**Cause.** A rank took one look at a file for the truth, and acted on it for good.

**Fix.** [A gate for the files that a rank starts with](../inherited-files.md). Besides, an append names its offset, a numbered file is created only if its name is free, and a file counts as read only if a job says so.

**Cost.** That page has it.

**Test.** The `LyingDisks` and `InheritedFiles` scenarios, `quorra-sim --lies`, `ArchiveTest.OneThatSeemedShortAtAStartIsNotWrittenOver` and `ShardStoreTest.AFullDiskCostsNoPartOfALedgerThatSeemedOlder`.
