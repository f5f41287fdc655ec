# Ranks budgeted their disks by the plan's guess, or by their mean shard

**How it shows.** In seven ways, all with binned fields:

| Symptom | The guess |
|---|---|
| Every run floods one river, and the study stops for good on a disk that is large enough. Two thirds of the disk is log, which one count would free. | The reserve was for the plan's mean shard, so the busy shard's count was put off until it could not fit. |
| While a study waits for room, the busy shard is copied to another disk, deleted, and copied again, for ever. | A new copy was taken to be as large as the rank's others. |
| During a repair, runs wait for room for handoffs, on a first server whose disk is mostly free. | It took the ranks that had yet to join to share its disk, and never looked again. |
| The same, on every server, if most cells are dry. | The shards were taken to fill a fifth of the plan's upper estimate. |
| After one run was too large to be handed off, no run is handed off again. | A keeper judged itself by the largest handoff that it had ever been asked for. |
| When disks fill one after another, a busy shard's maps get a 503. | The memory for records that cannot be logged was divided evenly among the shards. |
| A sparse study with many scenarios fills its disks as soon as its logs are counted. | A first checkpoint was taken to be no larger than 128 runs' log, although its table has a row for every summary, wet or dry. |

**Found by.** Models' tests of 0.6.0.

**Fix.** A running rank uses only bytes that it has measured, or that have been reported.

- Each copy reports what it stores, and what its next checkpoint needs. The leader places a copy only where both fit, and its order gives the size.
- The leader tells each rank what it would inherit from a dead one, and how many ranks share its disk.
- The reserve is at least the largest shard's next checkpoint, and one epoch more. That size is an estimate, so it only makes counts early and runs wait. A count is refused only for less room than the last checkpoint took, or than a failed try had written.
- The length of logs and the budget for handoffs follow the measured states, up and down. Commits do not wait for a count that is early on that account.
- A keeper forgets what an attempt asked for once that attempt has ended.
- The shards share the memory for records that cannot be logged.
- A log is not counted into a first checkpoint while it is smaller than that one's table.

**Found on the way.** A download counted as progress when its bytes arrived, even if they were never written. So a rank whose disk hung had its timer set back whenever its source changed. Only written bytes count now.

**What failed.** At first the reserve for a first checkpoint was kept from the first run on, and was as large as the log. But that count is not due for 128 runs. So a study of 110 runs along one river stopped for good at run 83, with half of each disk free, and a repair wanted twice the shard's size. A model's test of the change found it. That room is now kept only once the count can fall due.

**What remains.** Beyond the memory for records, a late shard on full disks still cannot be read. A checkpoint's table still lists dry summaries, and the plan leaves it out.

**Cost.** Each holding in a report has 16 bytes more, and the leader adds them up at each step. A rank stops taking runs sooner if one shard is far larger than the others.

**Tests.** `MeasuredDisk`, `DiskSpace.TheBudgetForHandoffsFollows…`, `DiskOfRank.HandoffsOfBinnedFields…`, and the simulation's seeds in which only one shard is wet.
