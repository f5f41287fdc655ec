# A packed integer was taken for the field's fill value

**How it showed.** A field had `fill_value = -9999`, and its files held 16-bit integers with a scale, an offset and a fill value of their own. Each cell whose value happened to be packed as -9999 counted as missing.

**Found by.** A tester of the clients, by reading.

**Cause.** The field's `fill_value` was compared with the numbers as the file has them. Packing uses every integer.

**Fix.** An array of packed integers that names its own fill value has the field's compared only with its unpacked values. One that names none is read as before, since the field's is then its only way to say that a value is missing.

**Cost.** None.

**Test.** `test_a_packed_integer_is_not_taken_for_the_fields_fill_value`, in `tests/system/test_feed_mistakes.py`.
