# `cell_z` was silently 0 on a mesh without z

**How it showed.** `level - cell_z` mapped the level as the depth.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** A mesh with only x and y is padded with 0.

**Fix.** `cell_z` is refused where it would be 0 everywhere, as it is on a grid of two axes.

**Test.** `test_cell_z_is_the_bed_or_is_refused`, in `tests/reported/test_files.py`.
