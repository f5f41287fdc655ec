# Saturation: doing no work twice

**The problem.** In [an unpaced Lockgate](where-the-time-goes.md#what-stands-in-the-way), solvers sent every byte twice, and ranks were shed 25 times with no fault.
`scripts/bench saturated` shows the same on one machine. Each of 16 ranks has 6% of a core, less up to 60% that changes every few seconds, and 300 runs that take no time go at once.

## The causes

Left to run for ten minutes, that study counted 662 runs, at about one a second, and its solvers sent 3.6 times their codes. With all ranks on one core, and so equally slow, 12 ranks had nothing handed off and shed nobody.
So **our guess, that staging evicts runs by itself, was wrong.** Unevenness starts a chain:

1. A rank at half speed keeps a run waiting for a hedge, so the run is handed off. The hedge should have grown with the queue, but it learns only while nothing is late, and now something always is.
2. A later run's handoffs arrive first, so the proposal is given up. Its runs have been folded and have left the staging, so they are sent again to *every* rank.
3. The rank is now behind. That counted as being late all of the time, even if it went as fast as its peers.
4. With 32 runs waiting, it was shed after 1.8 s. A saturated study always has as many. Its heirs were then the slow ones.

On three real servers the same chain began with one hiccup, at two thirds of the intended pace. One server was shed four times in five minutes, and the solvers sent 82 GB for 3,440 runs.

## The changes

| | The rule |
|---|---|
| Patience | A run waits for a few ranks twice as long as most would need for the queue behind the first runs, up to six times its own wait for most. That wait is no rank's fault, so it is learnt even while some are late. A rank that misses two reports gets the same time. |
| Proposals | One whose handoffs are on their way is kept for a hedge. |
| No haste | A pile of runs no longer hastens a shedding. Only a rank whose copying is stuck is shed sooner. |
| Room | The 5 s rule counts only while the peers have no backlog and have disk for the shards, and the rank goes at under half of the study's speed. Otherwise it takes 75% of 20 s, or of the patience. A rank that keeps pace is late only while most others have nothing to do. |
| Pace | See below. |

Each row is 60 s of `saturated`, on a machine with a load of 100 to 200, with old and new side by side. We did not measure the changes singly, beyond the second row.

| | Runs a second | Bytes that were sent again | Ranks shed | Shards moved |
|---|---|---|---|---|
| Before, three trials | 3.0, 2.1, 2.1 | 48%, 62%, 57% | 3, 4, 5 | 110, 164, 203 |
| A longer hedge and a longer window for shedding | 4.8 | 26% | 1 | 1 |
| **All, four trials** | **5.7, 5.6, 5.4, 6.4** | **2%, 4%, 2%, 7%** | **0** | **0** |

What is still sent again comes from evictions, with no handoff and no proposal given up. We suppose that they happen at the start, when runs that are still computing hold the slots.

The three real servers then shed a rank once in eight minutes, for 12 s, and their solvers sent 105 GB for 6,193 runs. The slowest acknowledgment fell from 35 s to 13 s. Other changes came between the two trials.

`slow-rank`, with 4 ranks, phases of 8 s and 26 runs a second, had an `ack_p99_s` of 4.1 and 7.0 before, and 5.3 after. The machine was too busy to show a small difference. `tail` was not run.

**What failed.** Lengthening the hedge itself also lengthened the timers that are reckoned in hedges, and ranks that solvers could not reach were not shed in five minutes. So patience is a separate figure.
Calling a copy late only after that patience made a hung rank cost 41 s, where its test allows 30.

Both judges stay, as does `Recovery`. Patience decides whether one run goes without a rank, and the `Shedder` whether the rank's shards move.

## Pacing commits to the counts

A rank takes no records while a log is overgrown, so servers that could not keep up stopped for as long as a count takes. Each rank now reports how near its logs are to that length, and how long it needs to count a run.
The leader spaces its proposals by that time when some log is halfway there, by next to nothing before, and by at most three times the usual rank's.

The leader does this, and not each rank, because a rank that paused by itself would look late and be handed off. A simulated study whose counts take 10 s has no gap of 5 s.
On one machine, with two ranks and a count-heavy field, the longest gap was 1.2 s for 1.7, at 6.7 runs a second for 6.9. Those counts take only a second or two: **a count of half a minute has been tried only in simulation.**

With a second copy, and 10 s for each of the count, its transfer and the deletion, the simulation still had gaps of 17 s. The pace goes by the count's time alone.

## A slow disk, and too little memory

Three ranks took 10 runs a second, of 3.6 million binned values. A control group then held a rank's disk to a quarter of what it had been writing, or its memory to a part of what it had used, for 50 s. Each row is one trial.

| | What happened |
|---|---|
| One slow disk | Once the rank was shed in 6 s, and no run waited 2 s. Once it was never shed, the keepers filled up, and nothing counted for 28 s. We infer that it was excused for fetching checkpoints, as a rank that returns is: the first trial showed that excuse. It no longer applies to a rank that is behind with its own shards. In one trial since, the rank was shed, and no run waited 4 s. |
| All disks slow | Up to 128 runs may go into one epoch, and gaps were 18 and 22 s, at 1.9 and 1.6 runs a second. Epochs of binned fields are now cut to about 4 s, which gave a gap of 12 s, at 2.3 runs a second. |
| 60% of its memory | The rank was not killed, and no run waited 4 s. |
| 25% | The kernel killed it 14 times. Its shards moved away, and no run waited 1 s. |

## One of three servers is lost

Three real servers took 20 runs a second, each 10 MB of codes in 48 shards, and one was killed. After 246 runs nothing was acknowledged for about 70 s, until the survivors had copied its shards.
Each held only 0.87 GB of handoffs, of 2 GB allowed. **The limit was a count:** a keeper took at most 4,096 handoffs, because every report listed them all, and each run gave it 16.
In true Lockgate the bytes would have stopped it first: the default was 8.7 GB, which is about 90 s of runs.

| Change | Why |
|---|---|
| Only the first report on a link lists every handoff. A keeper takes 131,072, and searches them less often when it has many. | The count. Later reports list what came and what went, so a repeated one is harmless. They also give the total, and the leader hangs up if its own differs. |
| If most of a run is binned, handoffs may have what the shards leave, up to half of the disk. | The bytes. What is kept free in advance has not changed, nor has a recovery's ration. |
| A keeper leaves room only for shards that it lacks. | Each of two survivors holds everything, yet left room for as much again. The real keepers were shut again half a minute after the copies were made, we suppose for this. |
| After 30 s, a repair no longer gives way to commits. | It was held to 160 MB/s while 100 MB/s of new records came. The stall used to lift that limit. This is calculated, and was not measured. |
| Among `replicas` + 1 ranks, lateness does not count while one is down or takes new copies. | Of two survivors, one is always the later. It was shed 4 s after the third came back, as soon as there was an heir. |

The `Outage` scenarios fail with the old count, and without the last rule. On one busy machine, three ranks then took 20 small runs a second, in 48 shards. One was killed, and the syncs of the survivors' new copies were held up.

| One trial each | Copies held up for | Handoffs on each keeper, calculated | Longest gap | Answers |
|---|---|---|---|---|
| Before | 60 s | 4,096 | 50 s | right |
| After | 150 s | 48,000 | 0.6 s | right |
| After, with 12 runs a second of ten times the size | 35 s | 6,700 | 1.0 s | right |

Both times the copies were current within 8 s of their release, while the runs went on. Nobody was shed when the third rank came back, before the change or after.

**What remains of this.** None of it has been tried at Lockgate's bytes.

- A repair needs disk for all the runs that come meanwhile: in Lockgate about 6 GB a minute on each survivor. Each run is then there twice, as a handoff and in the new copy's log.
  A new copy could instead take the log from the present epoch on, and fetch its history afterwards. That changes what counts as a copy, so it belongs in the model first.
- All of a rank's new copies are made side by side, and no handoff goes until the last is current. One after another, with each shard's handoffs deleted as it is done, they would need a quarter to a half of that room.
  A download would also be shorter, and so less likely to begin again because its source has replaced the checkpoint.
- A keeper that restarted read every handoff first, and scrubbed only one a second. [A later entry](many-handoffs.md) mends both.
- A server that only reboots loses its shards at once, and is given them again later.

## The server that returns

**The problem.** On three real servers, the one that came back was twice shed for "progress in copying or loading", each time 27 or 28 s after a restart or a move, while it was being given shards back.
Its logs do not say why the copies stood still, and we have not found out. The leader now logs how far a copy has come when it gives one up.
Three servers also shed one for a few short stalls. The `Outage` scenarios showed each fault before its mend.

| The rule | Why |
|---|---|
| A move that only improves the balance is given up if it is stuck. Its rank gets no such move for 10 s, and for twice as long each further time. | No shard is short of that copy. Shedding the rank also took away the shards that it had already been given. Such moves already came four at a time, and took turns with commits. |
| For two minutes after a copy last came further than ever, it is enough to keep pace, to download anything, or to add to a copy that the rank already holds. | A copy that trails by a few epochs becomes current at the first lull. A download begins again when its source replaces the checkpoint. No scenario tests that case by itself. |
| The deadline doubles each time that a rank's work is taken away, up to 208 s. | Loads of 30 s that showed no progress got each heir shed in turn. One such scenario shed five ranks, and ran out of time with 4 seeds of 40. It now sheds one with each of 40 seeds. |
| If some rank stores over 256 MB, one of `replicas` + 1 ranks is shed only once it is 10 s behind, at fault, or late for 75% of 20 s. | Handoffs bridge a stall. The price is that maps of a hung rank's shards wait for 10 s, where they waited for 5. |
| With such shards, a rank that is primary of nothing and 10 s behind counts as rebuilding. | It has returned before the repair ended. It was excused only while it downloaded a checkpoint, and was shed while it fetched the log. |

**What went wrong on the way.**

- We first gave one of three ranks the longer time whatever it stored. A scenario with a slow rank and tiny shards then failed, rightly: moving those costs nothing.
- The last rule relies on a hung rank being found stuck, and our test of that failed. After 15 s a late backup was offered another source, which could be itself. It then had nothing to fetch, so its timer began again, for ever.
- We first let a download start afresh three times. No scenario told that from the two minutes, so we took it out.

Three real ranks on four busy cores took 15 runs a second, of 4.8 million binned values. One was killed for a minute and brought back. Another was then stopped five times for 2.3 s, every 3 s.

| One trial each | Ranks shed | Shards moved | The longest gap: after the kill, the return and the stalls | Answers |
|---|---|---|---|---|
| Before | 1, for the stalls | 124 | 0.6, 0.3, 1.4 s | right |
| With the first, second and fourth rules, beside two simulations | 0 | 64 | 0.7, 1.3, 1.1 s | right |
| With all | 0 | 64 | 1.6, 0.1, 1.4 s | right |

The rank had all its shards again within about 4 s each time, so these trials test only the stalls. **The rules for a slow return have been tried only in simulation.**

**A reboot.** A server that is back before the survivors' copies are current stays a holder, and catches up on its old files. If it is later, it holds nothing.
It may then be told that the study is settled before it is told to copy anything, and so delete its files. In two of the three trials its 947 MB fell to under 260 MB within 2 s, and it fetched them again. In the other it kept them until the end.
We left this alone, because old files help only while the source still has the log that follows them. That is about 640 runs of a binned field, or fewer.

**The leader's loop.** With 20,000 to 40,000 handoffs on each keeper, a real leader used half a core where it had used a tenth. To learn whether a late copy could catch up, it looked up the handoff of every run that the copy lacked, several times in each step.
It now remembers which epochs of each shard have their handoffs, until one goes or a keeper is not up. A simulated outage with 31,500 handoffs on one keeper took 169 s to run, and 47% of that in two functions of that search. It now takes 69 s, with under 2% there. The machine was busy both times.

**Unbuffered runs** still wait for the whole repair, and the status now says so. Their solvers no longer have the values, so a primary would have to hand off its record instead. That changes what counts as a copy.

## Open

- Among many ranks, one that is starved for 5 s is still shed, and gets its shards back within a minute. On 44 servers of half a core each, that happened about every 40 s.
- A rank that hangs in a saturated study stops it for up to half of the time that its runs were queuing anyway.
- A saturated study still gets only one run every 5 s while a restarted rank loads. We tried as many runs as come to the same bytes, which is five for one rank of eight.
  If the load never ends, the heirs must fold those too, and the study lost 48 s where its test allows 45. We took it out. A binned field has no state to load.
