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

## Open

- Patience has been tried on this storm only in simulation, and nobody but its author has tried to break it.
- A simulated load reports no progress, which may be why ranks are shed for lateness here.
- The ranks that were said to lack disk held 11 to 20 of 25.6 GB. `room_for_copies` is what is left after the copies that a
  rank has been ordered to make, and half of the ranks were to take every copy. That fits, but was not reproduced.
