# A table passed on `NaN`, and made 1.2 of `1,200`

**How it showed.** With semicolons, the inflows `950.5`, `1,200` and `800.25` reached the solver with `1.200`. An inflow of `NaN` counted as a dry
run.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** Only a point was ever doubted as a mark between thousands. `NaN` parses as a number.

**Fix.** Either mark is refused where the other numbers suggest thousands: they have the other mark, or are whole while nothing shows this one to be
decimal. `NaN` is a gap.

**Test.** `SavedTable.WhatASolverWouldMisreadIsNamed`.
