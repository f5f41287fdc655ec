# A leader that could not raise its mark was elected again at once

**How it showed.** On one host of three, `witness/` became read-only. Its leader resigned, won the next election 50 ms
later, and acknowledged nothing, since it makes way only once in ten minutes.

**Found by.** Not recorded.

**Cause.** It resigned with a pause. Its next step found the lease gone, and resigned again with none, which replaced the first.

**Fix.** A resignation never shortens a pause.

**Test.** `test_a_leader_that_cannot_raise_its_mark_makes_way_for_another_hosts`.
