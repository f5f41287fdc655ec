# A write to a large input that is undone at once reaches another run

**How it showed.** One run changed a byte of a 70 MiB input, and put back that and the file's time. Another counted with the changed byte.

**Found by.** A model-run test of the known issues.

**Cause.** A write was known only by size and time, four times a second.

**Mend.** The job's watcher hears of it by inotify, and spoils the stand-in for good. `ctime` was rejected, by argument: each attempt's link and unlink changes it too, from any launcher or run. A write through `mmap` raises no event, so one whose time is also put back at once still goes unseen.

**Test.** `test_a_write_to_a_large_input_that_is_undone_reaches_no_other_run`.
