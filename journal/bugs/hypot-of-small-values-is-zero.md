# `hypot` of small values is zero

**How it showed.** `hypot` of 3e-170 and 4e-170 was 0.

**Found by.** A model-run test that followed up earlier leads.

**Cause.** It squared its arguments.

**Mend.** Very small and very large arguments are first scaled by a power of two.

**Test.** `test_hypot_has_the_whole_range_of_a_double`, in `tests/system/test_sent_values.py`.
