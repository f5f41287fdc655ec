# Fitting the disk

**The problem.** Lockgate with `error = 2` has 5.2 GB of state on each rank, and `quorra plan` asked for 31 GB of disk. The machines that we had
for it have 24 GB free. We first suspected that too many checkpoints were kept. They were not: a copy has one checkpoint, and a log of up to twice that size.

The plan was wrong in both directions. It counted every log at its longest, though shards take turns and the mean is about half of that. And it left out the
grace before commits wait, the log file that straddles a checkpoint, checkpoints under way, a dead rank's shards, handoffs and pins.

| Option | |
|---|---|
| A lower `checkpoint_log_ratio` for everyone | Most disks are ample, and would pay in processor time and writing. `throughput` is already near its bar for writing. |
| A budget that each rank enforces as it runs, by checkpointing its longest log | When a rank dies, the others' logs would all be overdue at once, and commits would wait for checkpoints just when the ranks are busiest. Not built. |
| **Each rank chooses its ratio as it starts, with room for one rank's death** | Kept. |

Only primaries write checkpoints, so a backup says in each request for a record whether its own log is too long. A pin that outlasts
a round of checkpoints doubles the files. It used to fill the disk, which ends the rank. It is now given up first.

**A full disk spread.** In a trial on eight machines, faults came faster than the placement could settle, so ranks kept their old copies and got new ones. One filled its
disk and left, its shards were copied to the others, and within 40 s five had left. None could start again, for want of room to rewrite its ledger. Now a rank over its budget
checkpoints early, without making commits wait; it takes no copy that would not fit; and it removes a checkpoint that it could not finish.

**A budget fixed at the start was not enough.** Nothing stopped a rank that was over it from filling the disk with records, after which it could neither start nor
checkpoint, and the disk held nothing that a user could delete. And a rank that had been restarted while somebody else's files filled the disk refused copies for ever after.
Both were found by reading, and each now has a scenario.

| Option | |
|---|---|
| A file of spare room, deleted at the next start | The rank starts, and its first records fill the disk again. Not built. |
| Stop at the budget that was fixed at the start | After a restart on a full disk it would stop for good. Not built. |
| **Measure the free space, and write no records into the last of it** | Kept, in place of the budget. Such a rank is simply late, so handoffs and shedding deal with it unchanged. |

**A review then found two ways to wait for ever on disks that were large enough.** Each now has a scenario, which fails without its rule.

- Handoffs could fill a keeper's disk as far as the reserve. The records that would have freed them were then refused, even once the dead rank was back.
  A keeper now leaves room for its share of a dead rank's shards, as the plan does. We first tried giving handoffs half of the free room, which left too little for those shards.
- A backup heard of checkpoints only along with records. Once it took no more records, it never fetched the checkpoint that would have shortened its log. It now asks.

**A third was [mended later](bugs/pause-on-tight-disks-stops-study.md).** Placement knew nothing of disks. If a rank is dead and another is shed, the rest may lack room for their shards, and are then shed in turn
for making no copies. No rank drops its old copies until all is settled, so this does not end until someone makes room, as the status asks. We saw it in 1 of 24 variations of
a study of four ranks, with disks of three times their files, one rank dead for good, and loads that hung for 100 s. A mend must keep shards away from full ranks, and let those drop old copies sooner.

A quota is invisible to this, and other programs may take the reserve. The rank then left, until [that was mended too](bugs/spent-quota-kills-every-rank.md).

`scripts/bench disk` ran three ranks at a tenth of Lockgate's share, on a disk that left each 3.6 GB, so that they chose the shortest logs. One was killed after 1,200 runs.

| A rank's most, in GB | Disk | Memory |
|---|---|---|
| Three ranks | 1.98 | 1.83, of 1.91 planned |
| Two | 2.78, of 3.54 planned | 2.25, of 2.48 planned |

The disk's plan stays above the measurement because it allows for checkpoints that fall behind, and here none did.

## The arithmetic

This is how [a rank's disk](../docs/internals/formats.md#how-much-disk) adds up, as of 0.5.0.

Let S be the size of a shard's state if none of its cells is constant. Its primary writes a checkpoint when the log has grown to 2 S or to 1,024 runs (32 if the state is left on disk), and each backup then
fetches that checkpoint. Log files are S/4 long, and are deleted whole. So one copy of a shard takes between S and 3.25 S, and 2 S more for
a moment while it changes checkpoint. The shards' first checkpoints are staggered, so a rank needs about 2.1 S for each copy that it holds.

A shared log stays until its last shard has let go of it, which brings that to about 2.4 S. If the logs take more than the plan gave them, or the disk is short,
a shared log's remaining records are moved to their shards' own logs.

If checkpoints fall behind, a copy whose log is S/2 over its limit takes no more records until its checkpoint is in place. Its shard is then late,
and the disk stays bounded. Handoffs take at most `server.handoff_disk` more, and only during a fault. Pinned epochs can hold on to at most two older checkpoints, with their logs.

For Lockgate, the states add up to 123 GB, and two replicas come to about 520 GB.
