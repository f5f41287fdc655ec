# Files named by a minute that wraps were sent out of order

**How it showed.** Minutes 00, 45, 30 and 15 counted as steps 0, 3, 2 and 1.

**Found by.** A model-run test of the known issues.

**Cause.** An even count was excused as a shuffled copy unless it wrapped just once.

**Fix.** It is not excused if, in the order of writing, it goes round a dial in equal steps. Excusing only the alphabet's order would refuse files
that several workers write.

**Test.** `test_an_order_that_the_times_contradict_is_refused`, in `tests/system/test_feed_order.py`.
