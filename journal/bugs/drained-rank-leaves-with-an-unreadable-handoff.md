# A drained rank left with a handoff that it could not read

**How it shows.** A run is acknowledged on the word of a handoff. The keeper's disk then misreads that file for a while, and the keeper is drained. It retires, and the study waits for ever for a current copy of the shard.
With one copy of each shard, that is enough to lose the run once the retired rank's files are deleted. With two, the other keeper must fail as well.

**Found by.** Seed 71501187 of `quorra-sim --binned --scenarios --moments`, one of 20,000 new ones. The fault was also in `b932baa4`.

**Cause.** A keeper holds on to an unreadable file, since the failure may pass, but it no longer lists that file's handoffs. Both the rank and the leader took an empty list to mean that it kept nothing.

**Fix.** A keeper is not empty while it has such files, and its report says so. The rule that gives up an unreadable file has not changed, so a drain still ends once the shards have all their copies. The report's new member makes protocol 17.

**Cost.** If a file never mends, the drain can also wait for a few more epochs, or for the running attempts to end.

**Test.** `Keeper.ThatIsDrainedStaysWhileItCannotReadHandoffsThatMayBeNeeded`, and that seed.
