# A bound of 0 was given where runs had been rounded together

**How it showed.** Of 84 percentiles with a bound of 0, 69 lay on a float that several runs shared.

**Found by.** A model-run test of the maps' numbers.

**Cause.** Only a tie that the counts proved was flagged.

**Fix.** The default estimator flags any tie that its counts do not rule out. With `error`, a marker whose ties just cancel its slack has the same counts as one with neither, so such a tie would go unflagged. The test met none in 10,000 percentiles. Flagging both would call exact answers unresolved.

**Test.** `test_a_bound_of_zero_is_not_given_where_several_runs_were_rounded_together`, in `tests/reported/test_numbers.py`.

**Cost.** A percentile may be flagged although no other run shares it.
