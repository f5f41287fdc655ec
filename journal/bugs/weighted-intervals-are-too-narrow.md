# A 95% interval of a return level held in 52% of cells

**How it showed.** With 20 frequent events and 80 rare ones, in cells whose values did not follow the event.

**Found by.** A model-run test of the known issues.

**Cause.** The severe end allowed for one more run as heavy as the heaviest of those already beyond the level. Where no frequent event happened to be,
that was a light one. Weighted percentiles had a like fault: Kish's count of effective runs supposes that values do not depend on weights.

**Fix.** Both allow for the heaviest run to fall anywhere. A level adds the heaviest weight. A percentile counts the total weight over the heaviest,
which bounds the variance of any weighted share. The cost is width: a level has no severe limit while one run's rate is over about 1/(4T), as is usual
in a stratified design. Nothing narrower holds without knowing how cells follow events.

**Test.** `test_intervals_hold_the_truth_in_95_percent_of_cells`, in `tests/system/test_coverage.py`.
