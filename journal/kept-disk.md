# A budget for kept values

**The problem.** A study was refused if its kept values would be over both 10 GB and 1% of what its solvers send. That counted dry values, which [take no room](exact-maps.md). It also refused any
large study that sends only its peak, since that is 100% of what it sends. Those are the studies that hazard maps are for.

## What stops the study

These were compared by reading the code, and only the last was built.

| Option | |
|---|---|
| Refuse at the start, from `wet_share` | The share is a guess, and 1 by default. So the plan only warns if the budget looks short. |
| Treat the rank's disk as exhausted | Such a rank is only late. Its runs are handed off and still acknowledged, and it would refuse the copies that a failover needs. |
| **The rank reports it, and the leader proposes nothing** | Chosen. Maps stay readable, finished runs wait, and copies go on. |

So the budget is not a hard limit. The epochs that are under way go beyond it, and so do a failed rank's shards. A default from too low a `wet_share` would stop a study that has room, so [it goes by what is free](bugs/kept-values-fill-a-shared-disk.md).

## What is counted

Archives alone would miss whatever is still in the log, which may be all of a small study. Whole records would include the estimator's codes. A study could then stop with room to spare, and
no checkpoint would come to lower the count. So a rank reads each new record's table, and adds its kept sections to its archives' sizes.

The plan adds an eighth to the wet values for their positions, which is the 4.5 bytes that a float32 is meant to stay within. It also allows for each run's windows and blocks, and for one rank being out.
It assumes that the water is spread evenly over the ranks. A valley that lies in one rank's cells needs more there.

## What a tester who had not written it found

A study that the old limit refused now started without a word, so the start warns of over 10 GB that has no budget. With a `wet_share` a hundred times too low and no budget, a study filled
199 MB of a 200 MB disk. It said so, stayed readable, and went on once the disk grew. So only a budget protects a shared disk's other users.

A rank's disk was lost while the budget was spent, and the budget was then raised: all 80 runs' values were right. The plan's budget also sufficed with one of three ranks out.
