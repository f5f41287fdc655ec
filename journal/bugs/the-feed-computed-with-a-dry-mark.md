# The feed computed with a dry mark

**How it showed.** With `missing = -9999`, and that number in both components, a dry cell's speed was 14,140.7.

**Found by.** A model-run test of the clients and connectors.

**Cause.** The feed masked `fill_value` before its arithmetic, but was not told of `missing`.

**Fix.** It masks a nonzero `missing` too.

**Test.** `test_the_feed_computes_nothing_from_a_dry_mark` in `tests/reported/test_fed_meanings.py`.
