# A field with `compare_with` and `sensitivity` left its study without `maps.nc`

**How it showed.** The study passed `plan` and ran to its end. Each export then failed with "a change has no sensitivity".

**Found by.** A model-run test of the page in a browser.

**Cause.** The export asked for the same statistics of a change as of its field.

**Fix.** It leaves the sensitivities out of that request.

**Test.** `tests/system/test_feature_pairs.py` takes every pair of features that `plan` accepts to each format.
