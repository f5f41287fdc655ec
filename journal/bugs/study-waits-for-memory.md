# A study waited for memory that nobody would bring

**How it showed.** With `error`, [some orders of the values](sorted-sweep-outgrows-the-plan.md) spent a rank's budget for overflow, and nothing more was acknowledged. So it was
when one of three hosts was lost, if the others [had no memory for its shards](failover-ignores-memory.md). Both needed a person.

**Found by.** The developers who wrote those two mends, and recorded it as their cost.

**Cause.** A primary could fold a run only into a state that was wholly in memory. No summary can keep an error in every order with a fixed size, so no plan could mend the first.

**Fix.** A state for which there is no room is left on disk. The rank keeps only its label, and each fold, checkpoint or read rebuilds a few slabs at a time from the
checkpoint and the log, as reads of old epochs always did. The bits are the same, every byte is checked as it is read, and the leader sees only a slow rank.
A load counts overflow as it goes, and forgets what does not fit, so a restart stays within the budget too. The state returns to memory when there is room.

We did not map the states to a file and leave the paging to the kernel: a page that the disk had damaged would have become a wrong map.

A rank still waits at an `overflow_memory` that the user has set, and if it cannot even stage one run of all its shards. On an exhausted disk it cannot fold a state that is on disk, since the result would be nowhere.

**Cost.** Nothing while the states fit. Otherwise each epoch reads and replays those shards' files. With 15 of 16 shards on disk, a small study took five to ten times as long, and its ranks 145 MB in place of 200. Ranks' reports have one more number.

**Test.** `ShortMemory.StatesThatOutgrowTheirOverflowAreFoldedFromDiskThroughRestartsAndDamage`, `StudyThatNoLongerFitsGoesOnFromDiskUntilThereIsANewHost`, one seed in twenty,
and `test_a_study_that_lacks_a_hosts_memory_goes_on_from_disk_until_it_has_another`.
