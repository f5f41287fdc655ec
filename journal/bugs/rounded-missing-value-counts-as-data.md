# A `missing_value` of 1e20 counted as data

**How it showed.** A float32 variable had that attribute as a double. Both `run.send` and the feed counted 1e20 as a
depth.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** netCDF4 does not mask a value that it would have to round. Quorra trusted its mask, and otherwise compared
doubles.

**Fix.** One function compares with the attributes, whether the array or the attribute was rounded, and whether or not
there is a mask.

**Test.** `test_a_missing_value_that_float32_rounds_is_not_data`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.
