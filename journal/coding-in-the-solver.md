# What coding a binned field costs the solver

## The problem

With `absolute_error`, the library took 9.3 ns a value in `throughput`, which was 1.8 times what 0.5.0 took to send floats. The encoder alone takes 0.85 ns. Nobody had profiled the rest.

All figures here are CPU time on four cores of a Sapphire Rapids, in a machine with a load of 30 to 200 on 32 cores. Only figures that stand side by side were taken in turn, and differences of 10% are noise.
The version with floats is the same build with `--error 2`, and not 0.5.0 itself.

## Where the time went

This is a profile of 400 runs of 250,000 cells and 20 steps, 60 at once, with normal values at 1 cm. Their codes take 1.16 bytes a value. The whole was 5.3 ns a value.

| Part | ns a value | Why |
|---|---|---|
| Checking and narrowing the doubles | 0.9 | It read 8 bytes from memory, and wrote 4 to a copy of the block. |
| Encoding | 1.5 | A quarter of that was waiting for the copy, and for the step before. |
| Keeping the codes | 0.3 | One copy into memory that is not in the cache. |
| The sending thread | 1.85 | About a third is the run's one key exchange, in the machine's P-384. The rest is the cipher and the kernel's TCP. |
| Attach, allocation and page faults | 0.75 | A run of 20 steps has little to spread them over. |

**The roofline is one core's share of memory.** A value must be read as a double, and its last code read and written: 16 bytes. The first row suggests about 13 GB/s, so a send needs 1.2 ns, if its 0.85 ns of arithmetic is done meanwhile.
Keeping the codes makes that about 1.5.

## What changed

**The encoder asks for one strip at a time.** A process that holds its own block narrows 1,024 values into the nearest cache, and codes them there. While it computes, it fetches the next strip and the step before.
So there is no copy of the block, and the waits for memory overlap the arithmetic.

| ns a value | Before | After | Floats |
|---|---|---|---|
| A send of 2 million cells: the median step, in each of six to nine runs | 2.4 to 3.2 | 1.7 to 2.6 | |
| The whole library in `throughput --runs 600`, with 300 at once, twice | 6.9, 6.4 | 5.7, 5.1 | 7.5, 10.0 |
| The same with 300 runs, 60 at once, and only the first form of this change | 5.5, 5.2 | 5.1, 5.9 | 5.1, 5.0 |

So codes cost about as much as floats when the floats' memory is used again, and less when it is fresh, as it is in a real solver. We did not see 9.3 ns here, even before the change.
The first form fetched into the nearest cache, and allocated a row for each shard at every step. The second fetches into the next cache, and updates its rows in place. Their times could not be told apart.

**Threads.** With `QUORRA_THREADS`, batches of shards go to whichever thread is free, and the parts are the same bytes. With four, the other three did 70% of the coding.
The median send of a million cells took 2.1 to 2.4 ms with one thread, 1.4 to 1.7 with two, and 1.4 to 2.5 with four. But other work was using those cores, so the gain on idle ones is unknown.
The caller still joins the batches into fresh memory by itself, which was about a third of its time.

## 64 ranks with scattered cells

One run of 8 million cells of the `valley` costs a rank about 1 ms a step, which is 0.04% of Lockgate's 2.5 s. That is 8 ns a value: 2 for each of two gathers, and about 1.4 each to narrow, to exchange and to code. With cells in blocks it is two thirds of that.

The first whole Lockgate showed 1.8% in `send` all the same. Its 64 ranks were threads on 8 cores, and one that had left the call began to generate its next step on the cores that the others still needed.
A barrier after each call took the slowest rank's send from 37 to 18 ms on four cores. What remains is all the ranks' CPU, divided by the cores that they share.

**What lost.** We dealt each value straight to its sender's pile, in place of narrowing all and then gathering, and coded the block as it was gathered. The commit "Try dealing scattered values" has both.
The shuffle and the coding went from 8.9 and 8.5 ns a value to 7.9 and 8.7, and a run's memory from 540 to 510 MB. We had expected stores to 64 piles to cost a third of a gather, and they cost as much. It was not worth its code.

## A weather forecast

`scripts/bench forecast` sends six weather-like fields, each with an error in its units: 0.05 K, 10 Pa, 0.05 m/s twice, 0.05 g/kg and 0.1 mm. They have not been fitted to a real forecast.
The temperature's codes take 0.84 bytes a value, nearly three times a flood's, because a step tells little about the next. These are single trials, with solvers and servers on the same two or four cores.

| | 12 runs of 125,000 cells, with a rank and the leader killed | 5 runs of a million cells, without faults |
|---|---|---|
| `blocked_share`, of which `finish` | 0.0061, 0.0019 | **0.029,** 0.008 |
| The median send | 0.4 ms | 2.6 ms |
| The library's CPU for a run | 0.22 s | 1.4 s |
| The solver's memory, for a run that is 180 MB or 1.44 GB as floats | 23 MB | 250 MB |
| Values a server CPU-second, before any count | 90 million | 183 million |
| Bytes written for a value, in both copies | 1.2 | 1.4 |

**A whole run misses the bar of 1%.** It sends 360 million doubles in a minute, so even the roofline's 1.5 ns is 0.9%. Its acknowledgment took 0.5 s more, in which the ranks write and sync 500 MB.
To meet the bar, a solver needs idle cores for its threads, and the launcher must start the next run during `finish`, as it does by default.

### One server's share

We ran 500,000 cells with a start every 0.23 s, which is 256 runs at once. The ranks had 16 cores of an idle machine, and the solvers the other 16. Its disk had room for only 158 runs, so no log was counted, and there were no faults. Each is one trial.

| | 2 ranks, 1 coding thread | 4 ranks, 4 coding threads |
|---|---|---|
| `blocked_share`, of which `finish` | **0.076,** 0.058 | **0.124,** 0.117 |
| Acknowledgments: the median, and the slowest | 2.4 s, 14 s | 8.3 s, 20 s |
| The median send of 500,000 doubles | 1.24 ms | 0.94 ms |
| The servers' CPU, over the whole trial | 0.7 cores | 0.6 cores |
| Their memory | 5.8 GB | 5.8 GB |

**The disk is the limit, and not the cores.** The two copies of a run are 246 MB, so the pace needs 1.05 GB/s before any log is counted. The disk took 1.4 GB/s from a plain write of 8 GB, and the ranks got about 0.8 GB/s from it over 39 GB.
Even at 1.4 GB/s and with no queue, an acknowledgment would take 0.18 s, which is 0.3% of a run. The median sends add 0.75%, or 0.56% on four threads. So the bar needs coding threads and a disk of several GB/s, or a solver that does not wait in `finish`.
The second trial's processors also waited more for their host, so it does not show that further ranks do harm.

### How many ranks a host gets

In the first trial, the two ranks' loops took 49 of the servers' 76 CPU-seconds, for 19 GB of codes. So one loop takes in about 400 MB/s with its copies, and one rank cannot use a large host.
A study that does not give `server.ranks` now begins with a rank for each 8 GB that its running solvers have to send, by the plan's upper estimate. With runs of a minute, that is at most a third of a loop.
A host gets at most one rank for each 8 cores, and fewer if memory or shards are short. Small studies thus keep their two ranks, and hosts of 8 cores their one.
Several loops in one rank would spare the processes, but all of a rank's shards share its staging, its ledger and its log. That was not built. No trial has yet had a disk fast enough to show the gain.
