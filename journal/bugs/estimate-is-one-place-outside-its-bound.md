# An estimate could lie one place outside its bound

**How it showed.** With 200 runs, 384 of 4,000 medians lay one place beyond their `rank_error`, even where that was 0.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** The bound was measured from *pn*, by shares. The value after the target has exactly *pn* below it, if that is
whole.

**Fix.** The bound counts places from the target. That is never less than the distance by shares.

**Cost.** Some bounds are up to one place larger.

**Test.** `test_the_estimate_is_within_its_bound_in_places`, and the same check for every estimator in
`guarantee_test.cpp` and in the audit.
