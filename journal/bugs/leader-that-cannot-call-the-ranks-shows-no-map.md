# A leader that could not call the ranks showed no map, and led for ever

**How it showed.** A stateful firewall let the leader's host be called, but open no link. Runs went on being acknowledged. Every map
got 503 from every coordinator, while the status said that the study was serving and waited for nothing.

**Found by.** A tester of the core.

**Cause.** Ranks dial the leader, but it dials them to read. Every rule for making way looked only at the links that came in.

**Fix.** The gatherer tells the leader when a read has failed and no holder of the shard has been heard since. If one of them reports to the
leader meanwhile, and that lasts 5 s, the leader makes way for another host's coordinator. If it stays, the status names the link.
A rank that answers anything at all, even a refusal or a heartbeat, ends the count, so a slow one deposes nobody.

**Cost.** If no coordinator can call the ranks, each makes way in turn while maps are asked for, and runs wait a few seconds each
time. So the 5 s double with each resignation, up to 11 minutes.

**Test.** `test_a_leader_that_cannot_call_the_ranks_makes_way`, `Leadership.LeadersThatCannotReadMakeWayEverLessOften`,
`Leadership.LeaderStaysIfReadsFailOnlyNowAndThenOrAtARankThatIsDown` and `Gathering.LeaderIsBlamedOnlyIfNoHolderCanBeHeard`.
