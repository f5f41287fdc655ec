# A freeboard inherited its level's low mark

**How it showed.** `10 - level` was -9999 on dry ground, which so counted as overtopped.

**Found by.** A model-run test of the clients and connectors.

**Cause.** A field took its input's mark whether it rose or fell with that input.

**Fix.** One that falls takes the mark negated. A mark that is not far from the values may still need the field's own `missing`.

**Test.** `test_dry_ground_stays_safe_in_a_field_that_falls_with_the_level` in `tests/reported/test_fed_meanings.py`.
