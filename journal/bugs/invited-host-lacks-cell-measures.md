# A host that joined by invitation refused every run that needed `cell_area`

**How it showed.** The solver was told that a file in `meshes/` was missing.

**Found by.** A model-run test of the operator's tools.

**Cause.** Only `up` and `run` wrote the measures.

**Fix.** They are written wherever a definition is stored, if the mesh is a grid or its file can be read there.

**Test.** The test of an invited host in `tests/reported/test_operator.py`.
