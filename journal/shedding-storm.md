# Shedding that fed itself

All 96 ranks of Lockgate were restarted under 300 runs, and each needed about 55 s to load. Between 19 and 58 were then shed
as out of reach in every half minute. Their heirs loaded in turn, and 17 runs counted in five minutes.

`shedding_storm_test.cpp` models it: 12 ranks that load for 5 to 55 s and answer no solver meanwhile, and 16 runs, of which
none or four stall. A first model, with loads of 10 to 25 s, shed nobody under any rule. Each cell has the sheddings for
reach, those for lateness, and the time until every run counted. The test gives up after 300 s.

| Rule | Seed 1 | with stalls | Seed 2 | with stalls | Seed 3 | with stalls |
|---|---|---|---|---|---|---|
| Before 4778a983 | 24, 0, 69 s | 32, 1, 101 s | 23, 0, 56 s | 23, 0, 52 s | 38, 0, 133 s | 22, 0, 72 s |
| With 4778a983 | 18, 4, 104 s | 19, 12, 147 s | 27, 13, 247 s | 26, 18, 303 s | not run | not run |
| Patience | 0, 5, 35 s | 0, 6, 60 s | 0, 6, 64 s | 0, 6, 70 s | 1, 7, 78 s | 0, 26, 264 s |

4778a983 spares a rank while it rebuilds, but its complaints go on ageing, so it can be shed the moment that it has loaded.
With patience, complaints about a rank that loads are dropped. Others must last 3 s for each host that is complained of or
loading, up to 120 s, and the full 120 s if most solvers that speak of the rank reach it.

## A recovery

Patience did not end the stall on real processes. Eight ranks had 6% of a core each, under 100 runs at once, and were all killed. Each figure is the runs that counted in the next 75 s, in one trial on a busy machine, with the change made to `5863fa19`.

| Change | Runs |
|---|---|
| No restart | 423, 438, 468 |
| None | 64, 65, 71 |
| Nobody is shed while any rank rebuilds | 63, 71, 72 |
| A: ranks that went together are awaited together | 49, 90, 44 |
| H: nothing is handed off during a recovery | 30, 200, 54 |
| S: nobody is shed during a recovery | 107, 55, 74 |
| A and S | 100, 114, 99 |
| H and S | 178, 294, 100 |
| A and H | 306, 304, 288 |
| **All three, which we kept** | **336, 284, 286** |

S gains nothing there. It is for ranks that miss each other: a scenario of 96 ranks shed 23 without it.

These failed. Ending H with the loads gave 0 to 149, since the backlog arrives at once. Leaving earlier orders for handoffs standing gave 120 to 163.
With four ranks killed, a recovery from a quarter of the shards gave 34 to 174, and no handoffs while 32 runs wait gave 61 to 117.

## Open

- A restart of four of those ranks begins no recovery, and gave 93, 133 and 127. One epoch was given up eight times while shards moved.
- Patience has been tried on this storm only in simulation, and nobody but its author has tried to break it.
- A simulated load reports no progress, which may be why ranks are shed for lateness here.
- The ranks that were said to lack disk held 11 to 20 of 25.6 GB. `room_for_copies` is what is left after the copies that a
  rank has been ordered to make, and half of the ranks were to take every copy. That fits, but was not reproduced.
