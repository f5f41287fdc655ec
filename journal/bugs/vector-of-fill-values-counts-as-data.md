# The length of a vector of fill values counted as data

**How it showed.** With `fill_value = -9999`, dry cells that were fed as `|U|` counted with a speed of 14,140.7.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The feed took the length first, and did not know the field's fill value.

**Fix.** It is told of the value, and a length is missing wherever a component is.

**Test.** `test_the_length_of_a_vector_of_fill_values_is_missing`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.
