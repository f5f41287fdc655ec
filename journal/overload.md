# Overload: memory, goodput and pinned runs

`scripts/bench overload` attaches 600 runs to 4 ranks of one core each, with staging for 59. It first gave
0.74 of the peak against a bar of 0.8, and a rank of 938 MB against a budget of 876. The trials below ran on
a 32-core machine with a load average of 40 to 130, mostly at a raised priority. Memory and counts can be trusted;
rates only against their neighbours. [The load benchmarks](load-benchmarks.md#the-figures-of-030) have the final figures.

## Records had no budget

A rank holds an epoch's records for its own shards until they are committed, and those of its backups until
they are synced. Usually a record is a seventh of its batch's values. During the estimator's warm-up, or
while each run sets new extremes, it is as large as they are. In `lockgate-wave` that is 32 runs of 80 MB,
nearly twice over, which accounts for the 4.5 GB that we could not explain.

| Option | |
|---|---|
| Size every batch for the worst case | Safe, but seven times too small for ordinary data, or else records get more memory than staging. Not built. |
| Credits: fold a shard, or fetch a record, only when there is room | A record's size is unknown until it is made, so fetches would need a round trip more. And a record queued for a stopped backup would hold credit that the proposal after the failover needs. Not built. |
| **Foretell, and refuse if wrong** | Kept. |

Each shard's record gets an equal part of the tightest rank's budget. The leader sizes a batch from the last
fold's bytes for each run, with 15% to spare. A primary whose record outgrows its part drops the codes as
they come, and refuses; its report has the true size, so the next batch fits. The bound thus holds for any data,
and a wrong forecast costs one fold. The budget is a sixth of the staging for each replica.

The buffer pool was the other leak. It lent a buffer up to half as large again as was asked for, and counted
that as use, so the waste raised its peak and with it the slack. Waste now counts as slack, and slack gives way
at a ceiling that comes from the plan.

| A rank's peak in `overload` | MB |
|---|---|
| Before | 938, 1,007 |
| After | 817, 834, against the plan's 860 |
| After, at a load of 100 and ordinary priority | 1,249 |

We did not keep the logs of that last run. Its 650 evictions suggest that ranks were called slow and
their shards moved: a rank that inherits shards needs their states too. We chose not to shrink the staging to
pay for those, because that cuts the batches just when capacity is short, and evicts pinned runs. `quorra plan`
prints the figure for one rank out.

## Goodput: the ranks were idle, not busy

We believed that small batches made the pass over the state dear. **That was wrong.** A run cost a rank 7.2 ms
in batches of 29, and 6.4 to 7.6 ms in batches of 59. But the ranks were busy only 50% to 68% of the time. From the
end of a fold until the next proposal they sync, replicate and publish, and with the staging full they could not
even receive. With ample staging that gap comes a third as often.

We switched designs every 4.5 s within one overloaded study, four times each, so that all met the same noise.

| Design | Runs a second, in each spell | Batch | Busy |
|---|---|---|---|
| Ample staging, for comparison | 56, 102, 133, 142 | 88 | 0.78 |
| Half of the staging to a batch, as it was | 40, 96, 93, 96 | 28 | 0.58 |
| Wait to fill all of it | 68, 92, 92, 108 | 58 | 0.58 |
| Half; folded runs give up their slots | 95, 91, 97, 97 | 29 | 0.65 |
| Wait for three quarters; folded runs give them up | 86, 106, 102, 114 | 44 | 0.73 |
| Wait for all; folded runs give them up | 87, 108, 113, 119 | 59 | 0.71 |
| **Wait for half, take all that is there; folded runs give them up** | 86, 112, 109, 112 | 49 | 0.76 |

Neither change does anything alone. We kept the last design because it never waits longer than the old one did:
on a slow network, filling the whole staging first would leave nothing to arrive during the fold. Its price is
that if a proposal fails under a backlog, its solvers send again. Pinned runs keep their slots.

Part of the gap was of our own making. To save CPU, a rank and the leader rest up to 20 ms between passes when
many runs are attached ([throughput.md](throughput.md)), and about eight such passes lie between one fold and the
next. Those now skip the rest. Switching as before, five times each:

| | Runs a second, in each spell | Batch | Busy |
|---|---|---|---|
| Ample staging, no rests | 77, 136, 154, 135, 164 | 119 | 0.77 |
| With the rests | 127, 79, 136, 85, 95 | 59 | 0.62 |
| **Without** | 110, 122, 136, 118, 119 | 59 | 0.80 |
| Without, and waiting for 85% of the staging | 122, 119, 136, 135, 129 | 59 | 0.83 |

The last two had the same batches, so their difference shows the noise.

## Pinned runs

A pinned run is one too big for its solver to keep, so its slot is never taken from it. Looking for one known
way to block, we found three. Each has a scenario in `tests/sim/scenarios/overload_test.cpp` that failed before.

1. **Failovers shrink the staging below the number of pinned runs.** The one without a slot waited, until
   `step_timeout` if need be, and then took a strike. Ordering them alike on every rank would end the mutual
   block, but not that wait. The leader now ends the surplus at once, without a strike.
2. **A finished run that waited behind a pinned one was blamed** for making no progress.
3. **With a single slot, a queue of pinned runs starved all others,** as they come first. They now take turns.

## The stall that we could not find

One run on a busy machine had been seen to stall, and left no logs. We have not reproduced it.

- 150 simulated studies of 150 runs, with staging for 12, had their ranks, leaders and solvers paused at random for
  up to 7 s. Once the pauses ended, no finished run ever saw more than 3 s without a commit.
- With background work made up to 3,000 times slower, the simulation showed gaps of minutes, which all ended. That trial also counted
  waits for slow solvers, so it proves little. Commits do wait for an overdue checkpoint, by design.
- A small `overload` on 8 cores, shared with 32 busy loops, lost no run and had a slowest acknowledgment of 8.7 s.
  But its progress line then stood still for 30 s, while the benchmark checked its answers, and looked just like
  a stall. It now says what it is doing. That may be all that was seen; we cannot tell.
- `lockgate-wave` did hang on a busy machine, with 191 runs attached and none sealed. The fault was the synthetic
  solver's: a run that missed the wave slept until the next multiple of its time since 1970. `overload` has no waves.
