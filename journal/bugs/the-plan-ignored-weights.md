# The plan of a weighted study gave the sampling error of equal runs

**How it showed.** Ten of 1,000 events had nearly all the weight. `quorra plan` foretold an interval from p98.3 to p99.7 for p99, but the maps' interval has no upper limit.

**Cause.** The plan went by `runs.count` alone.

**Fix.** The plan and the servers share `estimator::equal_runs`. The plan has a table for each set of weights in each scenario, and one for any unweighted fields.

**Test.** `tests/system/test_weighted_plan.py` compares the plan with the finished study's maps.
