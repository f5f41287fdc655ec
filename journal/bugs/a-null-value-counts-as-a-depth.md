# XMDF's null value counted as a depth

**How it showed.** Every dry cell had -99999.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** Fill values were sought only among attributes, and none was called null.

**Fix.** A single number of such a name is a fill value too, if it is in the array's group, above it, or just below.

**Test.** `test_the_null_value_of_an_xmdf_dataset_is_missing`, in `tests/reported/test_files.py`.
