# `mesh.file` refused VTK files that the feed reads

**How it showed.** A `.vtp` of a river's lines had "0 cells". Files with two pieces, Fortran's `1.0D+00` or poly-lines were refused too.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** Nearly every `.vtu` and `.vtp` went to the program's own reader, which needs no Python but knows less. And a mesh could not hold five of VTK's linear types.

**Fix.** What that reader refuses goes to the feed's. A look at the file's head could not decide this, since one number anywhere may need it.
A poly-line is kept as a line, a poly-vertex as a vertex, a strip as its outline, and a prism as a polyhedron.

**Cost.** A file that is really wrong takes a start of Python to refuse.

**Tests.** `test_mesh_file_takes_the_vtk_files_that_the_feed_reads` and the two after it, in `tests/reported/test_files.py`.
