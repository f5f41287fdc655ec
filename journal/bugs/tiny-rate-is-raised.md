# A rate far below the total was raised

**How it showed.** With rates of 1, 1 and 1e-25, the third run's exceedance had the rate 3.5e-18.

**Found by.** A model-run test of the maps' numbers.

**Cause.** Weights are whole parts of 2^-60 of the total, and at least one.

**Fix.** Ranks are sent the rates themselves. A sum that whole weights cannot give to nine digits is made again from them, in sorted order. Refusing such tables would have shut stored studies.

**Test.** `test_a_very_small_rate_is_exact_or_refused`, in `tests/reported/test_numbers.py`.

**Cost.** A sort for each such cell, and a change of the protocol.
