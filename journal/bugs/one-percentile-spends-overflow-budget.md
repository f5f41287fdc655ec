# A study of one percentile spent its overflow budget on normal data

**How it showed.** With `percentiles = [95]` and 6,000 runs in random order, a study stopped for good near run 3,130.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** A wide gap outside every corridor was watched, so most values escaped for up to 224 runs. The budget ran out
before the round that would have freed them.

**Fix.** Every gap has a limit, and the plan has room for a round in which every value escapes: see [slow
runs](slow-extreme-runs-spend-overflow-budget.md).

**Test.** `test_a_study_of_normal_data_in_random_order_finishes`, and
`StatedError.HoldsWithinThePlannedOverflowWhicheverRunsFailOrAreRetried`.
