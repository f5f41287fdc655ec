# An open dataset expired as soon as ranks joined

**How it showed.** Reads of a pinned epoch gave 410, though its old holders were up and still kept it.

**Found by.** A tester of the core.

**Cause.** The leader learnt who held a shard only when a map was read. If none had been, it knew of no former holder to ask.

**Fix.** It notes the holders whenever an epoch is pinned.

**Cost.** None.

**Test.** `test_a_dataset_keeps_its_epoch_when_ranks_join`.
