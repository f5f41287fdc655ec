# One rank read the times alone

**Found by** a model's test of 0.6.0.

**How it showed.** With `continue_codes`, the first `send_at` of any MPI solver failed on the second rank, with a false reason, and never returned on the first. So no run could count. Release 0.5.0 did the same.

**Cause.** `Workings::times()` looked like an accessor, but its first call was collective. A check that only the first rank makes came to call it.

**Fix.** `agree_on_times()` is collective, and says so. `times()` is `const`, and checks that it has been called. The check now comes after it.

**Cost.** One more small reduction for each of a field's first four sends by time.

**Test.** `test_collective_calls.py` plays every pair of nine calls on two ranks and on one, with and without a restart folder, in three studies. All three processes must end alike.
