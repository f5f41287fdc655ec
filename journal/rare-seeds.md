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
