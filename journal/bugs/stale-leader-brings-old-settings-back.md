# A leader that had missed an edit brought the old settings back

**How it showed.** A host was off during an edit. It booted and came to lead while the other supervisors were paused. The ledger then got the old
`concurrency`, and later the file's, in place of what `quorra concurrency` had set.

**Found by.** A tester who tried to break [the mend for missed edits](host-that-missed-an-edit-relabels-counted-runs.md).

**Cause.** A leader takes any settings in its file that differ from the ledger's for a newer edit.

**Fix.** The ledger records when the file that its settings came from was edited. A leader gives it no older file, whether by itself,
ahead of an amendment, or [for a start](stale-start-brings-old-settings-back.md).

**Cost.** The ledger's `Settings` has one more number.

**Test.** `test_a_leader_that_missed_an_edit_changes_no_setting`.
