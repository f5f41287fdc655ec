# Runs shared a linked place that no script names

**How it showed.** A script read `../input` from a file of settings, wrote its parameter there, and read it back. Runs took each other's, and counted.

**Found by.** A tester of the work directories.

**Cause.** Hidden and crowded neighbours, the folders above a script, and other members of a series were links to the originals unless its code named them. So safety rested on a guess.

**Mend.** Those links [lead nowhere](../work-directories.md#dead-ends), and an attempt that tries one does not count. Later attempts get copies.

Where the file system does not show that a link was tried, large places stayed shared at first. The links now lead through [tripwires](../job-watcher.md) there.

**Test.** `test_runs_that_write_an_input_that_only_their_settings_name_each_read_their_own`, in `tests/system/test_work_dirs.py`, and
`test_no_input_is_shared_where_times_of_access_are_not_kept`, in `tests/system/test_dead_ends.py`.
