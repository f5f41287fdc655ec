# An extension that was not declared broke the stated error

**How it showed.** A study of 200 runs was extended to 250. Its p5 was 1.8 points off, for 1.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** Beyond the declared counts, no gap had a limit.

**Fix.** The limits do not depend on the planned count: see [failed runs](failed-runs-break-stated-error.md). So every
extension keeps the error, and none is refused for it. A series' slots grow if the new count needs more, and the plan
shows that.

**Cost.** A percentile with an error of 0 keeps all the values that could be its answer at the largest count that the
study can reach.

**Test.** `test_the_stated_error_holds_after_an_extension`, `StatedError.HoldsHoweverFarAStudyIsExtended` and
`StatedError.AnExtensionThatNeedsMoreMemorySaysSo`.
