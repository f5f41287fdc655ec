# What a run costs the leader

**The aims** were 1,000 short runs a second; and, at a run a second, 0.02 cores for coordination and 0.01 when idle. **Only the first is met.** Every figure here is from a busy machine of 32 cores,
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

## A run a second

`scripts/bench paced --cells 20000 --concurrency 100 --windows '' --window-s 20 --no-pin --no-sink`:

| Cores | Coordinators | etcd | Supervisor | Ranks |
|---|---|---|---|---|
| At that pace | 0.019 | 0.010 | 0.003 | |
| Idle, in another trial | 0.007 | 0.006 | 0.003 | 0.016 |

A fifth of the coordinators' time is the key exchange, and over a third is the kernel's, much of that for waking. No function of Quorra's has 1%. So the idle figure needs fewer ticks and heartbeats, half of them in the ranks.

A run has two entries, `Admit` and `Commit`, or three with a launcher. etcd's figures put an entry at about 2 ms. Two ways to save one were considered, and neither was built:

- **Hold the `Admit` for the next `Commit`.** Every rank of the solver would wait half a second, to save the servers some milliseconds.
- **Admit the solver before its `Admit` is appended,** and let that go with the next entry. Attaching would be quicker too. But every change of leader could then admit two solvers to one run, which
  now takes an etcd that forgets. A run that a launcher has claimed has no such rival, so that is where to begin.
