# A script rewrote an input that all the runs share

**How it showed.** A script wrote `case/input.dat`, or edited a copy of the link `case`, and then started the solver. Runs counted with each other's
parameters. The launcher looks for [such writes](runs-share-an-input-that-their-command-writes.md) and [copies](copy-of-a-linked-case-is-the-original.md) in the
command, but cannot foresee what a program does.

**Found by.** A tester of the clients.

**Cause.** Nothing checked that what the launcher had linked stayed as it was.

**First fix.** The launcher noted the size, the times and both ends of up to 500 shared files, and `finish` refused the run if one had been rewritten and then read.
Sound studies write beside their inputs too, so that left out files that had only grown, were named as logs or after a run, were new, or had not been read. A tester found
that it refused runs for each other's `mktemp` folders, and took the 2 of `(2/3)` for a folder. Once those were mended, nine of twelve runs that appended to an input still counted
with another's parameter, and a run that only opened an HDF5 file for writing was refused.

**Fix.** [Each attempt now has its own copies](../work-directories.md), and the survey is deleted.

**Test.** `tests/system/test_work_dirs.py` and `tests/unit/launcher/files/mirror_test.cpp`.
