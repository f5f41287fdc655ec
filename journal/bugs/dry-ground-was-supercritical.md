# Dry ground was supercritical

**How it showed.** `v / sqrt(9.81 * h)` was 9999 on dry ground, with `missing` 0 for `v` and -9999 for `h`.

**Found by.** A model-run test of the fixes to the feed and to dry marks.

**Cause.** A field that falls as its input rises took the mark negated, and a quotient falls with its divisor.

**Fix.** Division alone negates no mark, since a dry divisor has no place in the order.

**Test.** `test_dry_ground_is_not_supercritical` in `tests/reported/test_fed_meanings.py`.
