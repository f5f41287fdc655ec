# A third `quorra.open` of a finished study killed Python

**How it showed.** With one dataset kept, two more calls raised "NetCDF: HDF error" with netCDF4 1.6.2, and gave SIGSEGV with 1.7.4. It took any text
in the maps, such as gauges' names.

**Found by.** A model-run test of the libraries that Quorra relies on.

**Cause.** Each dataset opened `maps.nc` for itself. Closing one of two handles leaves HDF5 with dangling pointers in the file's variables of strings.

**Fix.** A process has one handle for each file, which its datasets share. The last to close it closes the file. A handle that the user opens with
netCDF4 or xarray is not among them.

**Test.** `test_any_runs_text_is_read_from_a_stopped_study_however_often_it_is_opened`, in `tests/system/test_results.py`.
