# A moved study delivers results to its old folder

**How it showed.** A project was copied while counted runs were yet to be collected. Their results went to the old place.

**Found by.** A model-run test of the operator's tools.

**Cause.** The collector's record has absolute paths.

**Mend.** It takes them from the study file's present folder.

**Test.** The report's own, in `tests/reported/test_operations.py`.
