# An unreadable handoff stayed for as long as no more runs came

**How it showed.** Its file was still there when every shard had caught up, and took room that a study with short disks needed to go on.

**Found by.** Not recorded.

**Cause.** It was given up only when two further epochs had all their copies.

**Fix.** It also goes when it would if it could be read. If its contents were never known, that is when no attempt is open and every epoch has all its copies.

**Test.** `Durability.UnreadableHandoffIsFreedThoughNoRunFollows` and `Keeper.DeletesHandoffsThatCanNeverBeReadThoughNoFurtherRunComes`.
