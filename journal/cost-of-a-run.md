# What a run costs the leader

**The aims** were 1,000 short runs a second, or 300 through the launcher; and, at a run a second, 0.02 cores for coordination and 0.01 when idle. **The last two are missed, at 0.023 and 0.012.** Every figure here is from a busy machine of 32 cores,
so the rates are floors, and only the CPU times say much.

## Short runs

`scripts/bench short-runs` keeps 600 runs under way that take no time. A run costs the coordinator 2.9 to 3.8 ms, the two ranks 1.1 to 1.7 ms, etcd 0.1 to 0.2 ms, and its solver's library 4.4 to 5.2 ms.

The guess was that the ledger or the leader's step sets the limit. But 85% of the coordinator's time is the run's one key exchange, with P-384. That has four threads.
Epochs had 45 to 113 runs, and may have 128.

Two thirds of a run's life went on attaching, and the sequencer gathers admissions for up to 150 ms. [Appending as soon as 16 operations wait](../experiments/full_entries/append_when_full.patch) was timed alternately, for 6 s each:

| Runs a second | At a load of 23 to 29 | At 66 to 112 |
|---|---|---|
| As it is | 1,227, 1,235, 1,237 | 847, 457, 210, 394, 363, 977 |
| With the patch | 1,728, 1,358, 1,046 | 1,178, 303, 388, 420, 686, 382 |

It doubles the entries, and the load hides any gain, so it was left out. It passes the simulation. **Next:** time both on an idle machine, and with `crowd`, since the leader and every rank walk all open attempts at each entry.

## Through the launcher

`scripts/bench short-runs --launcher --runs 3000` makes each run a process. We expected the claims' round trips, or the sweeps of `/proc`, to set the limit. `strace -T` showed neither: under a load of 120,
a start waited 9 ms for a sync of the folder `runs`, 5 ms in `vfork`, and made 109 calls of `readlink`, for words of its command that name no file. Each row's trials were alternated.

| Change | Load | Runs a second, before | After |
|---|---|---|---|
| No sync, since the attempt's own folder never had one; and one call for such a word | 70 to 103 | 90, 91 | 137, 129 |
| Then, 16 starts side by side | 54 to 106 | 253, 270, 166 | 344, 268, 187 |

The load decides more than the second change does. With the first alone, one trial at a load of about 50 gave 309. Three traps shaped the second:

- A process that is started while the launcher copies a program would hold it open for writing, and that could not then be run. So all 16 are prepared before any starts.
- A solver may ask to be killed when its parent ends, and the kernel takes that to mean the thread. So the threads last.
- A start may be refused, which must cost its run nothing. So the launcher still waits for each group.

**Next:** claim the next runs while these are being started.

## A run a second

`scripts/bench paced --cells 20000 --concurrency 300 --windows '' --window-s 20 --no-pin --no-sink`, old and new side by side, three times. The new build also had other changes, to the ranks.

| Cores | Before | After |
|---|---|---|
| `coordination_cores` | 0.035, 0.033, 0.032 | 0.023, 0.024, 0.022 |
| `idle_cores` | 0.022, 0.018, 0.019 | 0.015, 0.012, 0.012 |
| `ack_p99_s`, which in so short a window is the worst | 0.14, 0.40, 0.16 | 0.35, 0.51, 0.15 |

We had blamed ticks and heartbeats. But by the threads' own counts, two fifths of the idle time went on polling files. A bare wake costs 60 microseconds here, and one that looks at a lock 400.
Each change has threads of its own, so these are its gain by itself, in milliseconds a second, from one trial before and one after. The later idle trial had half the load, which alone saves about a fifth.

| Change | Thread | Before | After |
|---|---|---|---|
| Locks beat once a second, and not twice. They still lapse after 3 s. | Six keepers, idle | 4.8 | 1.4 |
| A node reads the directory only if two `stat` calls show a change, or every 5 s. It knows that its supervisor lives while that is its parent. | Six housekeepers, idle | 4.4 | 1.7 |
| The study's file is followed once a second. | Follower, idle | 0.8 | 0.2 |
| The supervisor is told of a child's end by a signal, and otherwise ticks twice a second. | Its loop, idle | 1.8 | 1.0 |
| A calm leader ticks every 250 ms. An overdue report or renewal ends the calm, so no failure is noticed later. | Its loop, idle | 2.7 | 1.1 |
| The high-water mark is overwritten, one twin after the other. | The leader's writer, paced | 2.1 | 0.6 |
| One entry for a run | etcd, its gate and the leader's client, paced | 13.0 | 11.1 |
| That, the calm, and visiting only the attempts and callers that changed | The leader's loop, paced | 15.4 | 12.7 |

The paced rows were taken under `perf`, which inflates them. Loops also set their alarm once for all the tasks that fall due together, which was not measured by itself.

**One entry.** Holding the `Admit` for the next `Commit` would keep every rank of a solver waiting. So the solver is admitted first, if the ledger is sure to agree, nothing else is on its way there, and more than 32 runs
are under way. The `Admit` waits an eighth of their mean age, up to 2 s. We had feared two solvers for one run after a change of leader; but the ledger still takes only one, and the other wastes a few seconds.
A read ends the wait, so that nobody sees an attached run as waiting. **So a launcher, which reads twice a second, takes most of this gain away,** and has an entry for its claim besides.

**It was taken out again** ([the patch](../experiments/full_entries/admit_ahead.patch)), so the figures above include a gain of 2 to 4 ms a second that is gone. The audit killed the leader just after an admission, among 60 runs under `quorra run`,
and started a twin of that solver. Two twins in six were admitted to the same attempt. No map was wrong, but the guarantees say that an attempt admits one solver unless etcd loses its data, and that every attempt's end is announced.

With 30 ranks on 5 hosts, twice each, `host-faults` had longest waits of 0.36 and 0.73 s, against 0.74 and 0.81 before. `new-leader` declared no rank down in either.
In a short `tail`, eight faults of the leader's process or host kept runs waiting for 1.7 to 4.5 s, against 1.4 to 4.7 before, and readers for up to 11 s, against 10.

**What is left.** At that pace, the run's key exchange takes 4.5 ms, which is the site's choice of P-384. The leader's profile is flat, and a quarter of it is `sendmsg`; longer rests would delay the notice of a dead run.
When idle, etcd takes 4 ms a second, and each of its two threads wakes 20 times. A study on one host could do without it, which is the next large step. Each rank's loop takes 1.3, and could skip idle ticks.
