# A trial's empty marker reaches running attempts

**How it showed.** A script skipped its preparation if `prepared` existed. A trial by hand made that file while the study ran, and the runs counted 7, 7 for 0, 1.

**Cause.** The launcher passed each new empty file in the study file's folder on to the running attempts, so that `touch STOP` worked as it does by hand. It called these files flags. A trial's marker looks the same, and [an earlier mend](a-trials-marker-is-given-to-runs.md) could tell the two apart only once a run had made its own.

**Mend.** Flags are deleted, so nothing enters a run's files unasked. No guide had promised them. A script that waits for a file is given its path as `{home}/STOP`.

**Test.** `test_even_if_no_run_has_made_its_own_yet` and `test_a_run_sees_a_file_appear_that_the_command_names_from_home`, in `tests/system/test_private_copies.py`.
