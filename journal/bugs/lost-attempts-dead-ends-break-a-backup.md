# A lost attempt's dead ends broke a backup

**Found by:** the suite, just after [each attempt got one tree](../work-directories.md).

**How it showed.** A copy of a finished study that followed links, as `scp -r` and `shutil.copytree` do, failed with "Not a directory".

**Cause.** Every tree now has dead ends, and only those of counted attempts were removed.

**Fix.** A lost attempt's dead ends go when it has ended. Its other files stay, to be looked into.

**Test:** `test_the_values_outlive_dead_runs_a_lost_disk_and_a_restore`, in `tests/system/test_kept_values.py`.
