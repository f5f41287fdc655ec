# Mode 2750 was taken for consent

**How it showed.** A directory that `mkdir` had made in a lab's folder passed its mode on to `locks/`. Any member could
then take a lock, and hang `quorra run`.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** A new folder was shared if its parent had that mode.

**Fix.** It is shared only below a folder whose owner's file `group` says so.

**Test.** `test_a_groups_lock_does_not_stop_a_study_that_is_not_open_to_it`, in `tests/audit/test_access_lists.py`.
