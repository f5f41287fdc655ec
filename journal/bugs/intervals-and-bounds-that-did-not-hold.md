# Intervals and bounds did not hold

**Found by** a model's test of 0.6.0. The faults with failed runs were found by measuring every option.

| How it showed | Cause | Mend |
|---|---|---|
| With strata and `--where`, a level's 95% interval held in 53% of trials. With failed runs it was 60%, and with heavy tails 68%. | [The journal](../coverage-of-intervals.md) has each cause, and the measurements. | Likewise. |
| The "certain" bounds of `level - 1250` missed the median in 39 of 5,000 cells. | A bin's ends are floats, and a double just beyond one rounds into it. | If any run sent the field as doubles, an expression's input reaches half a float further. |

**Tests.** `WeightedIntervals` in `estimator_test`, `tests/system/test_strata.py` and `test_questions.py`.
