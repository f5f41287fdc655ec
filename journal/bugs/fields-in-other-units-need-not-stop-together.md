# Fields in other units need not stop together

**How it showed.** `depth` had steps of 60 s, and `speed` of 2 min. A run sent all of the first and one step of the second, and counted with the rest filled in.

**Found by.** A model-run test of the documented limits.

**Cause.** Times were compared only if their units were spelt alike.

**Mend.** They are converted through seconds, with their dates. A short field that still cannot be compared needs its own `ends_at`.

**Test.** `test_fields_end_together_whatever_their_units`, in `tests/system/test_step_times.py`.
