# A threshold below every float was not always exceeded

**How it showed.** In a float32 field, runs with the lowest float did not exceed -1e300. The interval held the truth,
but a listed threshold is meant to be exact.

**Found by.** A tester, reading, and then a test.

**Cause.** The threshold was clamped onto the lowest float, and so tied with it.

**Fix.** A threshold beyond the floats gets a key that no value has.

**Cost.** None.

**Test.** `AnyEstimator.AThresholdBeyondEveryFloatIsExceededAlwaysOrNever`. The counters were suspected too, but hold:
`AnyEstimator.BoundsHoldUpToTheLastRunThatItCanCount`.
