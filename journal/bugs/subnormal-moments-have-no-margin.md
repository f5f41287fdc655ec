# Exact moments of subnormal values had a margin of 0

**How it showed.** A mean was off by 4.7e-46, beyond its margin.

**Found by.** A model-run test of the maps' numbers.

**Cause.** The margin had only relative terms.

**Fix.** It also has the smallest subnormal, unless every value is 0.

**Test.** `test_exact_moments_of_subnormal_values_lie_within_their_margins`, in `tests/reported/test_numbers.py`.

**Cost.** None.
