# VTK files with a blanked cell, or with NaN in legacy text, were refused

**How it showed.** One gave "index 2 is out of bounds", and the other "Possible mismatch of datasize".

**Found by.** A model-run test of solvers' files and tables.

**Cause.** VTK's filters leave blanked cells out, and its legacy reader cannot parse NaN.

**Fix.** Centres come from a copy of the mesh without blanking. The reader gets a stand-in for each NaN, which is put back afterwards.

**Test.** `test_a_blanked_cell_of_a_vtk_grid_is_missing` and `test_nan_in_a_legacy_text_file_is_missing`, in `tests/reported/test_files.py`.
