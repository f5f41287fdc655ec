# A table passed on `NaN`, and made 1.2 of `1,200`

**How it showed.** With semicolons, the inflows `950.5`, `1,200` and `800.25` reached the solver with `1.200`. An inflow of `NaN` counted as a dry
run.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** Only a point was ever doubted as a mark between thousands. `NaN` parses as a number.

**Fix.** Either mark is refused where the other numbers suggest thousands: they have the other mark, or are whole while nothing shows this one to be
decimal. `NaN` is a gap.

A model-run test of that fix found that `-NaN`, `+nan` and `-nan(ind)` still passed, so every spelling is a gap. It also found no way on for a study that had begun
with a true decimal such as `1,125`. The refusal now says to save the table with commas between its values, with which the study resumes.

A column of nothing but numbers like `1.950` still passed for decimals. Between semicolons, such a point is now decimal only if another number shows that it is.
A model-run test of that rule found that it kept a study of the former release from resuming with its untouched table. So it holds only for a new study's `design.table`.

**Test.** `SavedTable.WhatASolverWouldMisreadIsNamed`, `test_a_column_that_may_be_all_thousands_is_refused`, and `test_a_study_that_has_taken_such_points_for_decimal_goes_on`.
