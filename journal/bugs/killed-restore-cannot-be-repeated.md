# A restore that was killed at its last step could not be repeated

**How it showed.** It had started its host, but written no invitation. Given again, it said that the study was running.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** Nothing recorded that the restore was unfinished.

**Fix.** The file `restoring` names the new timeline until the command ends, or the study is stopped. While it is there,
the command does only what is left.

**Test.** `test_a_restore_that_is_killed_at_its_last_step_can_be_repeated`.
