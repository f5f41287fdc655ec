# Absent hosts, and ranks that are slow to arrive

**The problem.** A failure cost more than was lost. At 240 ranks, a host that was out for 15 s kept runs waiting for up to 5.7 s, and moved 7 shards for each primary that it had. A new leader declared healthy
ranks down, and resuming a study moved the shards of whichever rank read its files last. `scripts/bench host-faults` and `new-leader` show the first two, with 20 hosts as network namespaces. All figures
are from 12 cores of a busy machine, at load averages of 30 to 220. A move is any change of a shard's holders, a backup's promotion included.

## A host

| Each row adds a change | The longest wait, for each fault | Moves for each lost primary |
|---|---|---|
| Before, two trials | 5.7, 3.5, 4.9 s; 5.0, 4.3, 5.0 s | 6.9 to 7.1 |
| Its ranks go down together, and stay among the holders for 30 s | 2.3, 1.0, 2.0 s; 1.6, 1.8, 1.5 s; 4.0 s | 2 |
| A host that has missed its reports is late for every run at once | 1.0, 1.2, 0.6 s | 2 |
| The leader's step looks only at shards in trouble; three trials, with a quicker library too | 0.7, 0.9, 1.3 s; 1.3, 1.0, 1.3 s; 1.1, 1.0, 1.1 s | 2 |

**We copy at once, and only place late.** Simply to wait would also save the 384 copies that are still made, of about 1,140 before. But each of the host's shards would then be on one disk for 30 s more if
the host were really gone. So the new copies are made and kept current as always, and are dropped if the host returns. Runs go by handoffs meanwhile, which raised the median wait from 0.65 s to about 0.8 s in the first trials.

The host is not awaited while runs are held up, as an unbuffered one is, or while disks are short. Nor is it if a quarter of the ranks are missing, since they keep their votes, or if it has only one rank. A host that is out
for longer than 30 s still gives everything away and takes it back.

**The wait of 4.0 s** was that of the first run after a slow warm-up, which we believe had lengthened the hedge. Being busy does not stop a rank's reports, so silence now counts whatever the hedge.
Quicker acknowledgments then showed that the status called a study fully replicated while it waited for a silent rank's report.

**Fewer keepers gained nothing that we could see.** A run's 576 small handoffs go to over 200 ranks. [Giving each keeper 15](../experiments/absent-hosts/fewer-keepers.patch) had longest waits of 0.8 to 0.9 s against 0.6 to 1.2,
and medians of 0.38 to 0.46 s against 0.32 to 0.41.

**The step.** We expected to need a leader that remembers what changed. But a profile put its step at an eighth of a core, much of it in finding each holder by name. One pass over each rank's sorted report now lists the shards
in trouble, with no state to go stale. We did not measure that change by itself. The commit rule and the search for late ranks still visit every shard.

## A new leader

It used to give up a rank after a second in which no other arrived, even before it had taken over, and the verdict stood. In one trial of `new-leader`, the second kill began a storm that we stopped after three minutes,
33 elections and 36,000 moves. Now nobody is given up before the takeover, and the gap that is allowed grows with the time that the arrivals have taken, up to 3 s. Three kills then cost three elections, and nothing else.
A rank that is really dead keeps its shards for up to 2 s longer, while runs go by handoffs.

## A rank that is starting

A rank reads its files before it calls, so it looked dead. It now says that it is starting, from a thread of its own, which left recovery as it was. A leader that has not yet heard that rank waits for it until 30 s after the last
arrival, so a hung disk is still replaced. Our first version moved the shards all the same: the rank's peers had complained of it meanwhile, so it was shed the moment that it arrived. Leaders also kept resigning, for hearing too few ranks.

## What a tester who had not written it found

No ordinary seed had the nine ranks that it takes for a host of two to be awaited, so `quorra-sim --many-hosts` now gives them. These four were found by scenarios, and are mended.

| Fault | Cause | Now |
|---|---|---|
| A second host was lost 10 s after the first. Runs went on, but no map could ever be read again. | Some shards had both holders down. Their new copies were to be placed once current, but only a primary folds handoffs. | They are placed as far on as they are, as those of full holders were already. |
| The same, when the second host was a large one, left no quorum. | The first kept its votes, and a quarter is margin enough only among equal hosts. | A host is awaited only if the fullest of the others could be lost too. |
| Of five hosts, a second was lost in a blackout, and the other three stopped. 0.4.0 went on. | Ranks that restart are doubted, so a bare majority is no safe quorum. | The rest must be a safe quorum even if all restart. Among equal hosts, that takes six. |
| On three hosts, a lost one still had shards after 10 s, in 99 seeds of 200. A scenario caught it, and was at first given more time. | Once one of its ranks held nothing, under a quarter of the holders were missing. | A host that has been given up stays so. The scenario has its 10 s again. |
| A rank that hung as it started kept its shards for as long as leaders changed every 15 s. | Each leader began the 30 s afresh. | Its silence under earlier leaders counts. |

A host that comes and goes, and handoff budgets that are full or zero, broke nothing. Nor, after the mends, did 250 simulated studies that lost a second host under load, 7 to 31 s after the first.

## A starting rank whose disk hangs

While a starting rank is awaited, nobody folds its shards. With a hung disk, a scenario's map of new runs waited 30.3 s. The leader could stop waiting whenever somebody reads, but then an open
live page would move shards at every resume. So the rank now says that it is starting only if the thread that reads its files has used any processor time since it last said so. A hung one falls silent,
and is given up after `rank_timeout`, like any other. That needs no count in the disk's code, and covers the replay of a long ledger too. A rank that is slow but gets on is still awaited for 30 s.
