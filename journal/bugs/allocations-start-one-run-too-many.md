# Allocations together started one run too many

**How it showed.** Three allocations of two slots each served a study with `concurrency = 5`. Six runs computed at once for 0.5 s. It showed in two trials of three, in which a job was cancelled and a leader killed, and not without those faults.

**Found by.** The audit, in its study `batch`.

**Cause.** There were two, and each follows a cancelled job. Each launcher counts the free places in its own view of the ledger, and the leader grants named claims without counting.
That holds while all claim the same run for a place. But a run that has lost an attempt goes to the head of the queue, so two views could give one place to two runs.
And a launcher counted no other's attempts while the allocations that it had heard of had no more slots than `concurrency`. It hears of a new one up to 2 s late.

**Fix.** A packed launcher reads the ledger again once its claims are in it, and gives back those that do not fit, before it starts any. Of two that race, the later sees both.
It counts each other launcher's open attempts, up to the most slots that it is known to have had, and all those of one that it has not heard of.

**Cost.** One more request before a packed launcher starts runs. A claim that is given back uses up an attempt's number, but does not count against the run.
The attempts of an allocation that was killed hold their places until the servers give them up, after `silence_timeout`.

**Test.** `Packing.TwoLaunchersDoNotBothTakeTheLastPlace` and `Packing.ALauncherCountsTheRunsOfAnAllocationThatItHasNotHeardOf`.
