# The 100-year arrival time was the latest arrival

**How it showed.** It said "never" where the 100-year flood was a metre deep, and the page's curve stretched the last finite level.

**Found by.** A model-run test of the page in a browser.

**Cause.** Rates were added up from the high end for every field.

**Fix.** `hazard_side` names the unsafe end, which is the low one for `arrival_time`, `time_of_peak` and `lowest`. Levels, rates and curves follow it.
A time that the solver sends itself is not known to be one.

**Test.** `tests/system/test_low_hazards.py`.
