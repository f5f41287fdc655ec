# One failed read of `witness/` hid a rollback

**How it showed.** The ranks' folders were set back to old copies, and the leader's one attempt to list `witness/` gave
EIO. The study served, without three acknowledged runs.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** `read_folder` returned what it could read, and no error. `read_file`, and many tests of whether a file exists,
likewise gave one answer for "it is not there" and "I could not look".

**Fix.** They now repeat a failed look three times, and then throw `FileError`. Callers that only want a hint say so, by
`try_read_file`. A coordinator that cannot read the mark resigns, and the status says why. Going through the other
callers found more. A failed look at `identity` let a start write a new secret over a study's. One at a data folder's
`.timeline` let a copy take its original's data. One at the mark lowered it, and one at a launcher's post took its
allocation for ended. `replace_file` now checks its `close`, and the sync of the folder.

**Cost.** A look that keeps failing takes 70 ms. A study does not serve while no coordinator can read `witness/`.

**Test.** `test_an_unreadable_mark_does_not_hide_a_rollback`, and `tests/unit/platform/os/files_test.cpp`.
