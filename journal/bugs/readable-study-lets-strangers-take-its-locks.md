# A study that had been made readable let strangers take its locks

**How it showed.** The owner let others see a study's results, with `chmod -R` or `setfacl -R`, and closed the secret again as Quorra asks. Anyone
could then open the files in `locks/` and the ranks' folders. That is all it takes to lock them, and so to keep every command and node from starting.

**Found by.** Not recorded.

**Cause.** Only the right to write was checked.

**Fix.** Each start takes away the access of all who are not trusted to `locks/`, `nodes/` and the study's folder in a `--data-dir`.

**Test.** `test_a_study_that_was_made_readable_lets_no_stranger_take_its_locks`.
