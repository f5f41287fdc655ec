# The plan left out the links of an exchange of shards

**How it showed.** With just the file descriptors that `quorra plan` asked for, and one of three ranks down, new runs sometimes waited for a second or two, and the leader warned of too few. A test failed 2 times in 12 on a busy machine.

**Found by.** The test suite, under load.

**Cause.** The plan allowed a rank the senders of its own block and of one that it inherits. But the survivors then exchange shards, and the moves of an exchange end at different times. Meanwhile one of them has shards of a third block.

**Fix.** The plan allows for the senders of three blocks.

**Cost.** It asks for up to half as many descriptors again. The plan's memory still counts the links of two blocks.

**Test.** `test_the_plan_allows_one_of_three_ranks_every_sender`, and the next, in `tests/system/test_descriptors.py`.
