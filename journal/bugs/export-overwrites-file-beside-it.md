# An export for ParaView overwrote the user's HDF5 file

**How it showed.** `quorra export dam.xmf` replaced `dam.h5`, the solver's model, which the command had never named.

**Found by.** Not recorded.

**Cause.** The arrays' name is derived from the one that is given, and whatever had it was replaced.

**Fix.** The export is refused unless that file has the datasets of an earlier export.

**Test.** `test_an_export_for_paraview_replaces_only_its_own_arrays`, in `tests/system/test_users_files.py`.
