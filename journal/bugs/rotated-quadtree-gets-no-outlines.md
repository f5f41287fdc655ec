# A rotated quadtree in single precision got no outlines

**How it showed.** A `.gpkg` of a SFINCS mesh was refused: "the mesh's cells lie over each other".

**Found by.** A model-run test of solvers' files and tables.

**Cause.** A node hung on a side only within a millionth of its length. A float32 northing is off by up to 0.25 m.

**Fix.** If every coordinate is a float32, a node may miss an oblique side by their round-off, up to an eighth of the side.

**Cost.** In such a mesh, an oblique gap that is no wider than the round-off can be closed in the outlines.

**Test.** `test_a_rotated_quadtree_in_single_precision_has_outlines`, in `tests/reported/test_files.py`.
