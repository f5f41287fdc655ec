# A start that was refused had already changed the study

**How it showed.** `ranks` was raised from 2 to 8, refused for memory, and set back. Every start was then refused for
"the 8 ranks on this machine". A new study that was refused for too few hosts was refused with more too.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The roster was written before the room was checked. With `--hosts` the directory was also made first, which
fixed the very sizes that the refusal asks to lower.

**Fix.** The nodes are dealt in a roster in memory, which is checked and then stored. A new study's share of this
machine is checked before its directory is made.

**Test.** `test_a_start_that_is_refused_changes_nothing` and `test_a_new_study_that_is_refused_may_be_made_smaller` in
[test_resuming.py](../../tests/audit/test_resuming.py).
