# A file that was cut short counted

**How it showed.** A solver filled its disk, and exited with 0. The end of a classic NetCDF file was read as zeros, and
that of a `.vti` as whatever was in memory.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The feed trusted the readers to notice.

**Fix.** A classic NetCDF file must be as long as its header implies. Every XML file and piece of VTK's must close its
root. A legacy text file must end its last line, if another of its series does. A legacy file with no such fellow cannot
be checked: its format has no end, and a number that is cut is still a number.

**Test.** `test_a_file_that_is_cut_short_is_refused`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.
