# The number for dry ground was averaged as a level

**How it showed.** With `missing = -9999` and levels of 12.5, the change was -10,011.5 and the mean -4,993.25. Rasters blended it with the levels at
neighbouring nodes.

**Found by.** A model-run test of the known issues.

**Cause.** Nothing after the solver's library knew that the number was only a mark.

**Fix.** `dry_mark` says that any `missing` but 0 is one. Moments and sensitivities are NaN where a cell's minimum or maximum is the mark, which needs
no new state. A change to or from it ranks beyond all others, and is shown as NaN. Refusing such studies would have lost the cells that are always
wet. A mean of the wet runs alone cannot be had from the stored sums. An expression still sees the number.

**Test.** `tests/system/test_dry_marks.py`.

**Still wrong.** Without `keep_values`, an estimated percentile can lie in the gap: 95 of 4,000 did, in cells from always to never dry. The stated error is one of
rank, and allows that. Moving such an estimate to the mark could break that error, since no state says where the levels begin.
