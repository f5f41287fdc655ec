# An export to `a.xdmf` changed the maps of `a.xmf`

**How it showed.** Both keep their arrays in `a.h5`. The first file then showed the second's maps, under its own epoch
and times.

**Found by.** A tester of the solver's side.

**Cause.** The arrays of any earlier export could be replaced.

**Fix.** The export is refused while its namesake and those arrays are there.

**Cost.** None.

**Test.** `test_an_export_for_paraview_leaves_its_namesakes_arrays`, in `tests/system/test_users_files.py`.
