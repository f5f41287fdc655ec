# The feed read a stranger's piece, and a stranger's settings

**How it showed.** A stranger who put a folder of theirs in the place of a linked `runs` for 50 ms had their values counted. One who left a
pipe called `.ncrc` in the current folder hung the feed.

**Found by.** A tester of the security.

**Cause.** A mended `.pvtu` named its pieces by their full paths, and HDF5 does so for the sources of a virtual dataset. Only exports told
NetCDF to read no settings.

**Fix.** Those files are opened through `/proc/self/cwd`. The feed sets `NCRCENV_IGNORE` once it has started the solver. `quorra.open` cannot, since the settings are
those of the user's whole program. It starts NetCDF with a copy of just those that belong to the user or to root.

**Cost.** A library's message may show that path. A colleague's `.dodsrc` in the current folder is no longer read, if `quorra.open` comes first.

**Test.** `test_pieces_are_read_from_the_current_folder_whatever_takes_its_name` and the next, in `tests/system/test_feed_formats.py`, and
`test_no_netcdf_settings_are_read_from_the_current_folder`, in `tests/system/test_feed_mistakes.py`. For Python,
`test_python_reads_no_settings_from_the_current_folder` and the next, in `tests/audit/test_planted_files.py`.
