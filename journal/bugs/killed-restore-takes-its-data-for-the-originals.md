# A restore with `--data-dir` could not be repeated beside its original

**How it showed.** It was killed after it had written the roster. Given again, it said that the copied data was the original's.

**Found by.** A tester of the operator's tools.

**Cause.** The original's folders were taken from the copy's roster, which already named the new ones.

**Fix.** If it does, the original's own roster is asked.

**Cost.** None.

**Test.** `test_a_restore_that_has_pointed_at_the_copied_data_can_be_repeated`.
