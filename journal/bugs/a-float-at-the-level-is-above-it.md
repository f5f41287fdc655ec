# A float at the level is above it

**How it showed.** A solver in single precision left a film of 0.001 m in dry cells. With that as the level, the exceedance had two wet cells of six, but the arrival time and a total had all six.

**Found by.** A model-run test that followed the guides as a newcomer would.

**Cause.** Thresholds round their level to the field's precision. Derived fields and expressions compared the float, 0.00100000005, with the double.

**Mend.** A value that is just the level's float is at the level. That goes by the value and not by its type, since peaks and waiting samples have been widened.

**Test.** `test_a_float_at_a_level_is_neither_above_nor_below_it`, in `tests/system/test_sent_values.py`.
