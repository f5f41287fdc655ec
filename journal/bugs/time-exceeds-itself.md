# Water that arrived at 0.3 s "exceeded 0.3 s"

**How it showed.** With `step = 0.1` and a threshold of 0.3 on an arrival time, cells that every run wetted at 0.3 s were
certain never to be wetted. `time_above` did the same, and with `step = 0.3` a threshold at the last time, 0.9, was refused.

**Found by.** A tester of the clients and connectors.

**Cause.** Three times 0.1 is 0.30000000000000004 in binary. Many runs share each time, so that one bit moved whole shares.

**Fix.** Times and durations are summed as whole numbers of their last decimal place, and divided once.

**Cost.** None.

**Test.** `test_a_time_does_not_exceed_itself`.
