# Confidence intervals left out late failures, and took in those of other scenarios

**How it showed.** The 75 largest of 300 floods failed last, and the p90's interval ended at 0.71, for a true 0.9. And cancelling 39 runs of one
scenario made another's intervals infinite.

**Found by.** Model-run tests of the maps' numbers, and of the known issues.

**Cause.** The ledger fixes one count for the whole study when an epoch begins, and a failure begins none.

**Fix.** `RunTally::uncounted` works out each scenario's count from the attempts: the runs that were going when the epoch began, or lost an attempt
before the next. Nothing new is stored. The ledger does not say which runs were going,
so a scenario is charged with as many as may have been its own.

The count can then change within an epoch, which caused two more bugs. A stopped study kept the narrow intervals of its last export, so the counts are
now in the identity of `maps.nc`. And one dataset or export could mix intervals from before and after a failure, so each request now gives the count
with which its reader began.

**Test.** `test_failures_widen_their_own_scenarios_intervals_whenever_they_come`, in `tests/system/test_coverage.py`; and `tests/system/test_lasting_datasets.py`.
