# A start on a host that had missed an edit brought the old settings back

**How it showed.** `quorra up` was given with the unchanged file on a host that had missed an edit, while the other hosts' supervisors were paused.
`concurrency` and `max_attempts` went back to that file's. When the supervisors woke, the edit was applied again, but a later `quorra concurrency` was lost.

**Found by.** A reader of [the mend for stale leaders](stale-leader-brings-old-settings-back.md).

**Cause.** A start gave its file to the ledger whatever its age, and relied on the other supervisors to tell of a newer one.

**Fix.** A start follows the leader's rule: a file that is older than the ledger's changes neither setting. One that the user has just changed is newer.

**Cost.** If every directory that knew of an edit is lost or put back, the ledger keeps that edit's settings until the file is edited again, at a later time by the hosts' clocks.

**Test.** `test_a_start_on_a_host_that_missed_an_edit_changes_no_setting`.
