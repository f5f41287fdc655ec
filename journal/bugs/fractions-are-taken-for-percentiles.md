# Fractions for percentiles cost a whole study

**How it showed.** With `percentiles = [0.05, 0.5, 0.95]`, every run was spent, and all three maps were the minimum.

**Found by.** A model-run test of the known issues.

**Cause.** It was only a warning, and percentiles cannot be changed later.

**Fix.** `plan`, and the first start of a study, refuse such a list unless `low_percentiles = true`. A study that has begun is not asked.

**Test.** `tests/system/test_low_percentiles.py`.
