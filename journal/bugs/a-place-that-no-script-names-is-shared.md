# Runs share a linked place that no script names

**This is open.**

**How it shows.** A script reads `../input` from a file of settings, writes its parameter there, and reads it back. Runs take each other's, and count.

**Found by.** A tester of the work directories.

**Cause.** Hidden and crowded neighbours, and the folders above a script, are linked unless its code names them. [No other option](../work-directories.md#what-a-script-names-is-its-own) has a bounded cost.

**Meanwhile.** Name the place in `runs.links`.

**Test.** `test_runs_that_write_an_input_that_only_their_settings_name_each_read_their_own`, in `tests/system/test_work_dirs.py`, is expected to fail without that.
