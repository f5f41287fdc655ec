# One lost host ran the others out of memory

**How it showed.** With each rank held to the plan's largest figure, one pause of a host caused 12 kills, which went on for minutes after it was back.

**Found by.** The independent review of 0.3.0, in its reviews of the protocol and of large studies.

**Cause.** Placement knew nothing of memory, and a rank loaded whatever it was given. So did shedding, draining and balancing.

**Fix.** A host's ranks have equal parts of its memory, counted from the ledger, so the parts follow joins and moves. Each rank loads only the shards that its part
holds, shrinks its staging to match, and reports that number. Targets keep to it, no rank is shed unless the rest can hold its shards, and `quorra drain` refuses.
If the shards fit nowhere, nothing is proposed and the status says why. Late shards then take turns in memory, so that every map can be read from disk.

A host's ranks do not lend each other memory, because one that seems dead may be only paused.

**Cost.** Ranks go by the plan, not by what they use now. A study whose hosts are sized without room for a failover now waits, even if dry cells or unused overflow would have
let it squeeze by; [a later fix](study-waits-for-memory.md) lets it go on from disk. Commits also wait while a shard moves on from an heir without room. Reports have new members.

**Test.** `ShortMemory.*`, the seeds that draw tight memory, `test_a_rank_does_not_inherit_more_than_its_host_can_hold`,
`test_a_pause_of_one_host_does_not_exhaust_the_others_memory` and `test_a_study_that_lacks_a_hosts_memory_goes_on_from_disk_until_it_has_another`.
The second had stopped failing once the plan counted overflow, which its data never used. It now has no `error`, and hosts of the least memory.
