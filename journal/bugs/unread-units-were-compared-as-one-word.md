# Unread units were compared as one word

**How it showed.** `W m-2` was refused as `W/m²`, `degree_true` as `degrees`, and `m` as `mWC`. But `gal` passed as `gal/min`, and `t/m3` as `t/m2`.

**Found by.** A model-run test of the fixes to the feed and to dry marks.

**Cause.** Their letters were run together, without their powers, and one had only to begin the other.

**Fix.** Words and powers are compared one by one, and more heads and datums are known as metres.

**Test.** `test_they_take_their_own_in_other_spellings` in `tests/reported/test_fed_meanings.py`.
