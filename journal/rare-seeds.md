# Seeds that failed once in ten thousand

Of 549,750 fresh seeds at a19f15a, 55 failed. Any change alters what every seed does, so each mend was tried on that commit
alone. [Four waited for voters](nominating-voters.md). These are eight more.

| Seed | Whose fault | What happened, and the mend |
|---|---|---|
| 910425577 | Quorra's | A rank's leftover copy of a shard was damaged, and later became a backup again unread. A leftover now counts only once it has been reread. |
| 910476882 | The checker's | A checkpoint was damaged just after the files before it were deleted. The deletion was not yet synced, so the checker rebuilt the shard from those files, called the disk repaired, and let a second be harmed. |
| 910016540 | Quorra's | A solver that had been told to wait for a descriptor abandoned its run, which gave it one, and lost power. It is now hung up on, like any that waits in silence. |
| 910005619, 15954 | The checker's | etcd forgot an admission that was not yet published, and a run on another mesh got in first. Only that case is now excused. |
| 910068465 | The test's | The last fault struck before a restarted rank had caught up. A study is not at rest until every rank has. |
| 910077263 | The test's | With two slots, unbuffered runs take turns at one. One computed for 148 s, and that counted against the servers. |
| 910232868 | The test's | A shard's only copy was on an old disk given to a retired rank, which nothing started. It is started now. |

**Wrong guess: that the first two had one cause.** Both acknowledged a run with one sound copy. With the checker's mend
alone, the second passed and the first still failed.

We first thought of having a rank report a leftover as empty while it reread it. Were that the only copy, the leader would withdraw
the order that began the reading, and give it again. So the report says `unchecked`, and only the move waits.

## Scenarios that held by luck

`scripts/scenarios` runs every scenario with other seeds. `CheckpointsThatFallBehind` failed 8 times in 40. It compared the peak
of disk use under slow checkpoints with the usual peak, and allowed twice as much. The failing peak had 18 copies of shards,
not 12, because ranks were being shed.

**Wrong guess: that this was all.** Measured for each copy, it failed in another way: its drawn delays, now and then 40 s, added up to a wait of
66 s. With a fixed delay of 3 s, the ratios for each copy were:

| | Two ranks, so that nothing moves | Three ranks |
|---|---|---|
| As built | 1.31 to 1.50, on 24 seeds | 1.31 to 1.74, on 30 |
| A whole state of grace, instead of half | 1.60 to 1.73, on 6 | 1.64 to 1.82, on 6 |
| Commits never wait | not run | 7.5, on 2 |

Three ranks could no longer tell the first two rows apart, so the scenario now runs both, and allows two ranks 1.6.

Five more failed now and then once late shards had landed.

| Scenario | Failed | Whose fault | What happened, and the mend |
|---|---|---|---|
| `NoRankIsShedWhenAllTakeTurns…` | 2 of 100 | Quorra's | A rank's excuse ended with its checkpoint, but it counted as passed over for two hedges more. Those moments added up. The excuse now lasts as long, and 400 variations pass. |
| `LosesItsShardsWithinSeconds…/Slow` | 1 of 82 | Quorra's | A record reached an heir's disk while it loaded, so it loaded again, and only a first load was excused. A scenario written for this shed 4 healthy ranks of 12. |
| `NewcomerTakesItsShare…` | 14 of 200 | The test's | One job in fifty was drawn up to twenty times as long, which is 40 s in the background. A rank that stands still is rightly shed. Its jobs now have the same mean, and no such tail. |
| `HideNoLivelock` | 1 of 100 | The test's | A last step of under 100 ms let one run past the saboteur. The checker rightly left out its time, and the test had not allowed for that. |
| `FlippedBitInEveryFile…` | 1 of 156 | The test's | It allowed each damaged copy twice its log. A primary repaired one with a checkpoint, which is 2.5 such logs, and the sum was 0.2% too much. A checkpoint now counts as two. |

**Wrong guess: that the third showed commits running away from slow checkpoints.** A shard that waits for its checkpoint is handed
off, so nothing seemed to hold the study back. We tried counting that wait as work, which costs each run a hedge, and waiting without
limit while most ranks have such a shard. Of 100 variations, 6 failed with neither, 6 and 5 with one, and 4 with both. With every
checkpoint delayed by 15 s, the keepers never had more than 18 runs' worth, with or without them. Neither was kept.

Later, `RankThatPausedInASaturatedStudyCatchesUp` failed in 1 of 200 variations, at each of two commits. Once, the rank was shed after it had caught up
and prepared two epochs on time. The runs that had queued during its pause still called it late, and each was held against it as it ended. That now happens only if
the run really went without it, and 200 variations pass, though one still sheds the rank. The other time nobody was shed, but the whole queue was handed off twice, which was 0.6% over the limit. That is not mended.

## A black link beside the last fault

Seed 1804 of 4efa70c made one rank deaf, and required a run within a hedge and 2 s. But another rank's link to the leader had just gone black, and it
dialled again only 2 s later. That is two absent ranks, so the test was at fault. Our first mend struck only with the two mildest faults for 3 s after any
link went black, which no longer tried this case at all.

Now every kind is struck. The limit is four hedges, as for any two ranks, only while another rank still waits on a black link that it dialled to someone
other than the victim. Seeds seldom draw that, so a scenario strikes it, and allows 4 s.

A study of three ranks has the 10 s of a failover instead. With two of them absent it looks like a busy study, which hands nothing off. We left that.

## What the seeds never reached

30,000 fresh seeds passed at c08e0e7, with late shards. Reading the simulation against the list of what must work showed why that
meant less than it seemed to.

| Never happened | Because |
|---|---|
| A sparse part | Shards had 16 cells, and a sparse part needs 64. No value was ever repeated. |
| A resting solver | That takes more than 32 runs at once, and there were at most 17. |
| A cut between one sender and one rank | All the senders of a run shared a machine. |
| A stop, an export, a spent budget for records or for overflow | Nothing drew them. |
| A cut or a pause that never ends | Only a killed or wholly isolated node stayed so. |
| Two readings of the clock that differ | It stood still within a callback. That hid [a defect in shedding](shedding.md) that real machines found. |

Seeds now draw all of these, and a census counts the studies that really get into each situation, so that a test fails when
one is no longer reached. A seed costs nearly twice as much as it did. Its profile is flat, with `memcmp` at the top with 7%.

The lasting faults showed one limit. If a rank is alone on one of only two hosts, runs wait until it is called down or shed (3 to 5 s),
because a handoff may not put both copies on the other host before then. We left that: it is the price of never losing a run with one host.

About 255,000 of the new seeds were run while the code was changing. Six failed, each by the simulation's own fault. One looked like a lost copy.
In 1300006119 a keeper was destroyed 0.3 s before a commit that counted its synced handoff. That is one tolerated loss, but the keeper held
no shard, so the checker had already called its disk repaired.

At 5ad7de0, 100,000 fresh seeds from 1310000000 passed, in 96 core-minutes, and so did 100 variations of every scenario.
Another 100,000, from 1320000000, passed at c019847, after one more line of the checker had been mended.

| Of those studies, so many | |
|---|---|
| Folded from a handoff, with 1, 2 and 3 replicas | 6,873; 24,373; 9,989 |
| Changed their leader with handoffs outstanding | 14,124 |
| Had a late primary wake during its replacement | 4,526 |
| Waited for a full handoff budget; had a run too big to keep meet a late shard | 4,790; 6,588 |
| Had an export wait for a shard, and get it | 1,823 |
| Handed off from several machines; handed off sparse parts | 27,109; 8,810 |
| Had overflow; had a round inside an epoch, bracketed and stated | 25,484; 956 and 2,659 |
| Had resting solvers | 2,774 |

A keeper was killed 5,128 times, drained 3,948 times and given an old disk 1,961 times. With handoffs outstanding, all power was cut 3,570 times,
the study was stopped 3,519 times, a link was cut one way 5,759 times, and a rank was cut from the servers 7,338 times.

## A voter that missed the founding

Seed 1270106307 waited for ever after one lost disk, the only failure in 77,000 at `38dc43c`. Three of four ranks had published the founding, while the fourth
synced nothing. It was then made one of three voters, since it held a shard, and another voter's ledger was damaged. The next leader saw two empty voters,
and took both for lost disks. Nothing was lost or wrong, but no remedy would have helped.

| Option | |
|---|---|
| Publish the founding only when every rank has synced it | A rank that died just then would stop the study. Not built. |
| Begin with an entry that names no voters, and found on the ranks that have synced it | Every guard against founding twice would have to learn of a ledger that is not empty and not founded. Not built. |
| Trust an empty disk whose first promise is older than the founding | Terms start again when etcd forgets, so a wiped disk could pass. Not built. |
| **Trust an empty disk that has its promise to the founder's own term** | Kept. A rank keeps and reports all its promises until it has an entry. |

Such a rank counts as an old disk, which a safe quorum already allows for. A review showed that this is so only with at least `replicas` voters, so a study that is
still growing from one rank gets no such trust. The price is paid only beyond the tolerated faults: a ledger file that is damaged in its
very first entry, or a wiped rank that has heard the founder but no entry, now looks old instead of empty. The high-water mark exposes those, unless it lags as far.

At `c64ae66`, 100,000 fresh seeds from 1270105000 passed, with 8,000 that keep values and 2,000 with moments. **Two scenarios each fail one of 100 variations, and are not mended.** Neither loses a run or gives a wrong answer.

| `SCENARIO_VARIATION`, and scenario | What happens |
|---|---|
| 44, `HandoffsLeaveRoomForTheCopiesThatTheyWaitFor` | With a rank dead for good, the study waits for room on two disks. It looks like [the third wait on short disks](disk-budget.md). |
| 13, `CommitsGoOnWhileASlowRanksBackupsLoad` | Two runs take 85 s, against a limit of 10. The slow rank was shed late, and the logs were 17 epochs long. Our first guess is that the commit waits for overdue checkpoints, which the scenario delays like all background work. |

## A run that waited for two ranks

Seed 3700046799 says that a run waited for one rank, longer than a hedge and 2 s. It waited for two. One holder of a shard was cut off 0.4 s after the other's disk had been
freed, and a rank tries a full disk again only every 5 s. The run counted 3.1 s after the cut, within the 10 s of a failover. The check now counts a rank whose disk refused a write in the last 5 s as a second absent rank.
`RankMayFailJustAfterAnothersQuotaIsLifted` strikes the case, and 9 of its 20 seeds failed the old check. We did not shorten the 5 s, since each try takes whatever room the ledger has.

That was the only failure of 100,000 fresh seeds from 3700000000, at `62650c5`, after the last change to the protocol's code. All 200 variations of every scenario passed before that day's mends.
After them, one of the first 80 failed: 63, of `ThreeCopiesLeaveAFullThirdHostAndReturnWhenItHasRoom`. A rank kept 15,489 bytes at rest, where the check allows 15,360. That was the scenario's fault.
The check allows room only for runs that a reader has been shown, and the scenario read nothing, so ten runs had to fit in the room for none. It now reads its maps first. The check is unchanged.
