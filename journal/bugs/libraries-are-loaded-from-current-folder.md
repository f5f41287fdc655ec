# The built program loaded libraries from the current folder

**How it showed.** Another user left a `libz.so.1` in a shared folder. Any `quorra` command typed there, even
`--version`, ran its code.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** CMake pads the search path of a target that will be installed with empty entries, and an empty entry means
the current folder. There were two more cases. `quorra feed` looked for NumPy with `python3 -c`, which imports from the
current folder first. And the Python package looked for the program in `bin` of three folders above itself, of which the
last could be `/tmp`.

**Fix.** Everything that is installed is built with its final search path (`quorra_final_rpath`). The probe for NumPy
drops the current folder from `sys.path`. The package looks only in its own build or installation, and then on the
`PATH`.

NetCDF also read settings from `.ncrc` in the current folder, so a stranger's pipe of that name hung every export. It is
now told to read none, which `test_an_export_reads_no_settings_from_the_current_folder` checks.

**Test.** `test_the_program_loads_no_library_from_the_current_folder`, and
`test_no_python_module_is_loaded_from_the_current_folder` in `tests/system/test_feed.py`.
