# One array's NaN hid another's infinity

**How it showed.** With `=u + v`, a diverged run counted as dry where `u` was infinite and `v` was NaN. `=v + u` was refused.

**Found by.** A model-run test of the clients and connectors.

**Cause.** The last array that was not finite decided, and a mask overruled them all.

**Fix.** An infinity in any array makes the result infinite, in expressions and in lengths.

**Test.** `test_no_array_hides_anothers_infinity` in `tests/reported/test_fed_meanings.py`.
