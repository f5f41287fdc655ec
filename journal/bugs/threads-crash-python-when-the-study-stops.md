# Threads that read a dataset crashed Python when the study stopped

**How it showed.** Four threads read a live dataset. When the study ended, and the reads turned to `maps.nc`, Python died of SIGSEGV.

**Found by.** A tester of the clients.

**Cause.** Each such read opens the file. NetCDF is not safe for threads, and xarray's lock does not cover the reading of a file's attributes.

**Fix.** One lock of the package's own covers each opening, read and closing.

**Cost.** None: the values were already read by one thread at a time.

**Test.** `test_threads_go_on_reading_when_the_study_stops`, in `tests/system/test_results.py`.
