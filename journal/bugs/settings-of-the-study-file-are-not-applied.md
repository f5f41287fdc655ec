# The study file's settings were taken for applied when they were not

**How it showed.** The ranks' data was set back to before `runs.count` was raised from 4 to 8, and restored. `quorra run` then
exited with 0 after 4 runs. Also, `up --no-wait` never applied an edit, and after a founding with it, the next start undid `quorra concurrency`.

**Found by.** A tester of the operator's tools.

**Cause.** A note in the roster said which settings had been applied. It did not go back with the ledger, and only a start that waited wrote it.

**Fix.** The note is gone. The ledger's `Settings` operation says what the file says, and the ledger applies what differs from the last one.
Every start that waits hands the settings over, and the leader of a study that is up does so by itself.

**Cost.** `Settings` has a new meaning after the founding, where it was not used. `/v1/settings` takes `from_study_file`. Each coordinator has one more thread.

**Test.** The last three in `tests/audit/test_revisions.py`, and `AStudyFileChangesOnlyTheSettingsThatItHasChanged`.
