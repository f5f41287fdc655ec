# A leader that could not raise its mark was elected again at once

**How it showed.** On one host of three, `witness/` became read-only. Its leader resigned, won the next election 50 ms
later, and acknowledged nothing, since it makes way only once in ten minutes.

**Found by.** Not recorded.

**Cause.** It resigned with a pause. Its next step found the lease gone, and resigned again with none, which replaced the first.

**Fix.** A resignation never shortens a pause.

**Test.** `test_a_leader_that_cannot_raise_its_mark_makes_way_for_another_hosts`.

## And at any later election

**How it showed.** That coordinator stayed a candidate, and won about every second failover. Within ten minutes of its last resignation it then kept the lead, and no run was acknowledged.

**Found by.** A tester of the core.

**Cause.** The ten minutes were meant for a trouble that every host has. And a successful read of the mark, at the election, cleared the failure to raise it.

**Fix.** A coordinator that cannot raise its mark bids 3 s after those of other hosts could have. If it wins all the same, it makes way again after a pause, which starts at 10 s and doubles up to ten minutes.
Only a successful raise clears that failure.

**Cost.** If no coordinator can raise its mark, there are some more elections in the first ten minutes, and in each no map is shown for 3 s longer.

**Test.** `Leadership.OneThatCannotRaiseItsMarkLetsOthersWinAndMakesWayAgainIfItWins`.
