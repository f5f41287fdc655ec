# Voters are nominated first

**The problem.** Seeds 910273379, 910156497, 850004769 and 3055 of a19f15a waited for ever in a takeover. In the two
that we followed to the end, the leader had appended an `Appoint` to etcd when all power failed, before any rank had
persisted it. One of the new voters was then destroyed. The next leader adopted etcd's ledger, and waited for a safe quorum of
voters of whom no disk had ever heard. Everyone who had really voted was there.

**The options.** Only the last was built.

- *Publish no change until the high-water mark covers it, and let a takeover skip a set that the mark never reached.* Each
  host has its own mark, which lags, and can be rolled back. So far it has only been a reason to refuse. Here a low mark would
  be a reason to go on, and a wrong one would lose runs.
- *Let the takeover drop an entry that none of the old voters has.* That is sound while fewer than `replicas` disks are lost.
  But it gives up the promise that etcd alone keeps answers right, however many are.
- *Appoint the voters on etcd's hosts, and let no `Place` change them.* Changes would be rarer, but these seeds failed on an `Appoint`.
- *Let a change take effect only once the ledger records it as published.* A `Place` or `Appoint` nominates. The old voters publish
  that, and the new ones take over with the first entry that says so.

The last needs no new argument for safety. The model already lets any entry name any voters, so the new rule only chooses
among histories that it has searched. Takeover, publishing and reading did not change. It costs one more entry for each
change, and a drained rank waits for that one too.

With this change alone, all four seeds pass on a19f15a. 910156497 and 3055 meet the same faults as before. The other two
take another course, so they prove less, and a scenario stands for them. Of 12,000 fresh seeds, none then waited in vain.

**What it does not mend.** A nominee that dies just as its nomination is published still becomes a voter. With one replica
that stops the study, [as before](changing-voters.md).
