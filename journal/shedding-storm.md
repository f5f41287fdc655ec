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

## One rule for any number of ranks

A restart of one or four of those ranks began no recovery. A batch of 200 runs, which takes 49 s, was then unfinished after 90 s, with one and four healthy ranks shed. There were three causes.

1. Runs were handed off to ranks with no time to spare. They kept about 270 runs' worth of values, and epochs took 15 s.
2. The killed ranks were back after 3 or 4 s, but lost their shards after 1 s. So shards were loaded by an heir, and then again at home.
3. Shards moved back every 2 s, and each new primary has to begin the epoch afresh. One epoch was given up seven times in 40 s.

What matters is whether the other ranks have slack, so a recovery now also begins in a saturated study. Each figure is one trial, on 32 cores with a load of 30 to 95.

| Rule | One killed | Four killed |
|---|---|---|
| A recovery if saturated, until the others have been idle for 5 s | 68 s | over 90 s, with 63 moves |
| And restarting ranks keep their shards, while loads advance every 5 s | 76 s | 76 s |
| The same, with 200 more runs to load | over 116 s, and ranks shed | over 118 s, and a rank shed |
| The same, if loads advance every 15 s | 73 s | 78 s |
| **The same, until a load is found stuck or a minute has passed** | 73 s | 74 s |

**Wrong guess: that a load's progress can be seen.** A rank that had just started finished its first shard only after 12 s. That left 15 s too little margin.

**Another: that runs which wait for most ranks show those to be busy.** With five of eight ranks cut off from the solvers, a simulated recovery put off their shedding for two minutes. So a wait counts only while values arrive or an epoch is proposed. Nor does it otherwise lengthen the hedge, which had put off the next shedding for minutes. Both were added after the trials below.

With four killed before the runs had piled up, the shards do move. Only 17 runs then counted in 83 s. Letting a commit come between any two rounds of moves finished the batch in 89 s. Also never giving up a proposal left it unfinished after 133 s.

These are the delays in `tests/reported/test_restarts.py`, each beside the time of a restart with no load. The test then allowed three times as much. The machine's load was 25 to 70, and nobody was shed.

| Killed | Trial 1 | Trial 2 | Trial 3 |
|---|---|---|---|
| One | 24 s for 22 s | 28 s for 22 s | 22 s for 23 s |
| Four | 25 s for 22 s | 29 s for 23 s | 28 s for 23 s |
| All eight | 25 s for 22 s | 27 s for 22 s | 25 s for 23 s |

**The cost** is paid only by a saturated study. It acknowledges nothing while a restarted rank loads, for up to a minute, or 30 s if the load hangs. A rank that stays dead loses its shards after 3 s, and not 1 s. `scripts/bench faults` was not run.

## Open

A recovery [now rations handoffs](handoffs-in-a-recovery.md), and no longer forbids them. These points were found before that.

- A load of over a minute is given up, and the handoffs that follow may stall a saturated study as before.
- In one such stall, a proposal was given up and made again up to 14 times a second, because "another run need not" wait. That was not traced.
- Patience has been tried on this storm only in simulation, and nobody but its author has tried to break it.
- A simulated load reports no progress, which may be why ranks are shed for lateness here.
- The ranks that were said to lack disk held 11 to 20 of 25.6 GB. `room_for_copies` is what is left after the copies that a
  rank has been ordered to make, and half of the ranks were to take every copy. That fits, but was not reproduced.
- A slow load can be taken for a stuck one. We let eight ranks count 320 runs at full speed, held each to 6% of a core, and killed one or four
  under load. A restarted rank was shed after 45 s and 38 s, and the batch of 200 runs was unfinished after three minutes. The machine's load was over 100.
