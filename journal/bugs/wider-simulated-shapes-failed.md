# Seeds of wider simulated shapes failed

**How it showed.** A review ran the simulation with more runs, cells, shards and ranks. Five seeds failed. In the three that were traced, the simulation's own reader had outlasted its
view. The numbers of the other two were not recorded, so they cannot be replayed.

**Found by.** The independent review of 0.3.0, and then the simulation.

**Cause.** `quorra-sim --wide` now draws such shapes. We ran 4,600 of its seeds and 19,200 others, from 3200000000. Three failed, and so did one of the usual seeds after a change to the protocol.
All four were faults of the simulation. None gave a wrong answer, or lost a run.

| Seed | What happened | Fix |
|---|---|---|
| 3200011116, wide | 208 runs of 2.7 MB had 240 s on links of 200 kB/s. Commits went on throughout, though at a third of the pace once ranks were being shed. | No link is so slow that it needs over a minute to carry the whole study. |
| 436 | The reader waited half a second for a dead holder at every read, and the shards had long moved when it came to the last. This may be what the review met. | It waits for such a holder once. |
| 3200213778 | etcd held up a `Commit` while a disk was damaged and its rank restarted. The keepsake made the rank caught up at once, so the checker took the disk for repaired, and then missed a copy. | As before there were keepsakes, a disk is lost until its new process is registered. |
| 3200215623 | Two of three ledger files had a bad block, which is more than two replicas bear. The study stopped, and named them. The checker had read each file up to that block, and so saw no excuse. | Like a rank, it takes nothing from such a file. |

Later seeds, from 3200500000, found two bugs of Quorra's: [a crash](status-crashes-leader-as-full-rank-joins.md) and [a repair without end](unreadable-archive-is-repaired-into-itself.md).

**Cost.** None to Quorra.

**Test.** The seeds above, at the commits that they failed on. Of 200 variations of every scenario, two failed. One found [a bug](shard-whose-holders-are-all-shed-stays-put.md). In
the other, variation 87 of `ADamagedPrimaryIsRepairedFromItsBackupBeforeThatIsLost` took a second rank away a millisecond after the first had caught up, and before it could be a voter again. It now waits for `fully_replicated`.
