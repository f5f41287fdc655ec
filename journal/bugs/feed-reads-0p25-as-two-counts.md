# The feed took `0p5` to come before `0p25`

**How it showed.** Files that were named by their times, with `p` or `_` for the decimal point, were sent out of order. The run counted.

**Found by.** A tester of the clients.

**Cause.** Such a name was read only as two counts. The times of writing can overrule that only in favour of another reading.

**Fix.** A `p` between digits is read as a point is. Any other sign before the last digits may be one, so the run is refused if that gives another order, and
the files were written in it.

**Cost.** Unpadded counts such as `1_5` and `1_15` need their pattern spelt out, or their times, as `1.5` and `1.15` do.

**Test.** `test_files_are_taken_in_their_order` and `test_an_order_that_the_times_contradict_is_refused`, in `tests/system/test_feed_order.py`.

A tester of this mend found the same with `case1.0.25` under the pattern `case1.*`, where `1.0` was taken for the number, and with a rank after the time, as in `0_25_0`.
The first is now read from the wildcard on. The second is refused, if the files were written in that other order.
Unpadded counts such as `case1.2.5` and `case1.2.15` now need the pattern `case1.2.*`.
