# A real bed was taken for a dry mark

**How it showed.** With `missing = -1`, `=stage - bed` was dry under 3 m of water where the bed was at -1. With -9999, `=max(a, b)` was dry where only one was.

**Found by.** A model-run test of the fixes to the feed and to dry marks.

**Cause.** The feed masked `missing` in every array, though it need only be outside the results.

**Fix.** It masks only a mark of -999 or less, or 9999 or more, and keeps a result that is another array's value. A file's smaller mark needs `fill_value`. Refusing such runs was rejected: a velocity may be -1 by chance. A bed that is really at a large mark is still taken for dry.

**Test.** `test_an_array_that_has_the_mark_dries_no_wet_cell` in `tests/reported/test_fed_meanings.py`.
