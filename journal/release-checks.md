# The checks before release 0.5.0

A tester who had not written the code ran these, on 32 cores that other work shared. Three bugs were found and mended, of which one could stop a study for good. No check found a wrong answer.

## Fresh seeds

| Commit | From | Ordinary seeds | Those of chosen kinds, such as `--wide` | Failed |
|---|---|---|---|---|
| `5863fa19` | 5100001000 | 100,000 | 19,500 | 5 |
| `b2183eb9`, with the mends | 5300000000 | 30,000 | 3,750 | 0 |
| `2ffb4ab9` | 5400000000 | 69,000 | 0 | 0 |

An ordinary seed takes 68 ms of one core.

| Seed | What happened | Outcome |
|---|---|---|
| 5100071867 | [A late shard never asked its keeper again](bugs/late-shard-never-asks-its-keeper-again.md), and the study never ended. | Mended. |
| 5100095710 | [The spare file was not renewed](bugs/spare-file-is-not-renewed-after-a-fault.md) after a failed sync. | Mended. |
| 5100010489 | A rank was destroyed while its appointment as a voter was only in etcd. The next leader published that, and 0.2 s later all power was cut. The study then waits, and asks for that rank to be replaced. | Left. By our reading the wait is right: the simulation looks for voters only on disks, and so never replaced it. |
| 5100057435 | A run waited for over 3 s after one rank was cut off. Full disks had been freed 0.3 s before. | Left. It looks like [an earlier case](rare-seeds.md#a-run-that-waited-for-two-ranks), and was not traced further. |
| `--wide` 5108001245 | The simulation's reader, which makes thousands of reads one after another, gave up on an answer that took 0.52 s, and had no time to begin again. No read was refused. | Left. |

## Scenarios

At `5863fa19`, 41 of 200 variations failed in some scenario, which is 42 failures in about 81,000. A variation takes 160 s of one core. No limit was eased.

| Scenario | Failed | First variation | What happened |
|---|---|---|---|
| `HostThatReturnsKeepsItsVoteBetweenItsGreetingAndItsReport` | 15 | 7 | In variation 11 the rank had reported before it was greeted, so the scenario missed the moment that it is about. |
| `TheNextLeaderKnowsOfOneThatDiedWithTheLast` | 13 | 14 | The test was wrong. It looked after 10 s, when a quick successor had rightly fenced the dead run. It now looks as soon as that leader serves, and all 200 pass. |
| `RankThatKeepsCallingButHearsNothingLosesItsShards` | 5 | 21 | The rank stays up. We suppose that it too reports before its greeting, under a term that it already knows. |
| `RankThatPausedInASaturatedStudyCatchesUp` | 5 | 28 | Up to 1.55 times as much was handed off as the scenario allows. Not traced. |
| `ThreeCopiesLeaveAFullThirdHostAndReturnWhenItHasRoom` | 2 | 66 | A rank kept under 15 kB at rest, but more than is allowed, [as before](rare-seeds.md#a-run-that-waited-for-two-ranks). |
| `MovesEndAndMapsStayOnTightDisks` | 1 | 23 | Five entries in 200 s, where four are allowed. Not traced. |
| `DamageOnBothRanksIsRepairedFromEachOther` | 1 | 130 | See below. |

Only the second was changed. **The last looked like a loss:** after a power cut, neither holder found a record that both had thought sound. Its bytes were sound on both disks, but lay just after an unreadable header.
The simulated disk spoils 16 bytes, while recovery passes over the rest of a 4 KiB block. With a search that goes on byte by byte, the variation passes. We did not keep that search.
Real files are read in whole blocks, so a running rank would have found that record unreadable too, and repaired it; and thousands of reads of a bad sector could take very long.

At `2ffb4ab9`, two of the variations 201 to 212 failed: 204 in the first scenario above, and 203 in `SlowRankThatGaveUpTheOnlyCopiesIsNotNeeded`, which was not traced.

## Sanitizers on real processes

At `b6a69b01`, give or take a change to comments and to the synthetic floods, each sanitizer had 256 tests. They covered stated errors, snapshots, weights, scenarios, saves, spills, crowds, TLS, conversions of stored studies and the audit's faults.

- **Address and UndefinedBehavior** reported nothing. One test's limit on memory failed, in a process that the sanitizer had already grown to 630 MB.
- **Thread** reported [one race](bugs/signal-handler-writes-to-a-closed-descriptor.md), twice. It is mended.
- Three tests of a new synthetic flood failed under both, because we had given them an older library.

At `2ffb4ab9`, 139 tests passed under each, with no report. They were those three, and tests of what had changed that day, such as the launcher, weights and continued runs.

Python and MPI load the ordinary library, so the solver's side is sanitized only as far as the synthetic host uses it. That leaves out `save` and `resume`.

## At scale

Each is one trial at `5863fa19`, at load averages of 32 to 170.

| | Measured | Bar |
|---|---|---|
| 3,000 runs at once, through a kill of the leader | one election, and no run lost | the same at 10,000, which was not tried here |
| 600 short runs at once, of 20 steps | no election; 366 a second, at a load of 100 to 170 | 1,000: **missed** |
| A million attempts, claimed and given up | a rank of 104 MB, planned at 433; a takeover of 1.6 s | 100 MB of ledger; 2 s |
| A million counted runs, of 16 cells and one step | **787,927** in the 25 minutes allowed, each once; a rank of 88 MB; a takeover of 1.96 s; the same map after it, and after a restart of 3.3 s | the same |
| The leader is killed three times, at 240 ranks | no rank declared down, and no move | none |
| Resuming 2.3 GB; and 2.7 GB with `error = 2` | reads of 0.23 and 0.16 times the files; no move; the same map after 1.5 and 1.9 s | 1.2 times the state; none |
| 1,280,000 series, in 50 to 20,000 slabs | 27 to 38 ns a value in the ranks, or 65 to 73 with `error = 2`; 8 to 19 in the solver | alike |

## Moments in weighted reads

The simulation's checker had left them out, since their sums are rounded. It now requires the true mean and kurtosis but for rounding, within bounds that hold, and sensitivity bit for bit.
Our first reference for sensitivity differed by up to 0.002: it staggered the settling of its sums, as an estimator does and a weighted read does not.
Four bugs were planted by hand: even weights, no dry runs, the last cell's moments, and another run's parameters. Each was caught within 15 seeds.

[The spill's budget](spilled-runs.md#what-is-read-back-takes-memory-too) was tried too.
