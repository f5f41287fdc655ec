# A 95% confidence interval missed every time

**How it showed.** With 20 parameters and 200 runs, a cell's value was the sum of two of them. The interval of p5 missed the true percentile for 8 seeds of 8.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** The interval's ranks assume a binomial count. Some pairs of Sobol's higher dimensions are far less even than random points.

**Fix.** The default is the Latin hypercube, and Sobol's points are [drawn in pairs](default-design-gives-unused-input-share.md). We then asked how much more variance
than independent draws each design can have, for the worst response, which is a chessboard. That showed two more cases.

- Sobol's points in the plane have twice the variance at one scale. Their intervals are now those of half as many runs.
- A hypercube of *n* runs has *n* / (*n* − 1) times it, so a pilot study of two runs had twice the variance however far it was extended. Later hypercubes now have at least 100 runs.

**Cost.** With Sobol's points and two parameters or more, intervals are about 1.4 times as wide, and p99 needs 736 runs for an upper limit.

**Test.** `Design.ConfidenceHoldsForEveryChessboardWhereverAStudyStopsOrIsExtended`, `test_sobols_points_get_the_wider_intervals_that_their_worst_case_needs`,
and `test_confidence_intervals_hold_the_true_percentile`.
