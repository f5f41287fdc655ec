# The old process of a replaced rank voted as if it had missed nothing

**How it showed.** Of three hosts, A was cut off, and its rank was replaced on D. Then C was cut off, and B and D acknowledged 11 runs. B and D paused, etcd forgot,
and A and C met again. Their two votes made a leader, which showed 13 runs of 24 and published entries of its own. When B and D resumed, the study had two histories.

**Found by.** A tester of other mends.

**Cause.** A process that had once caught up said so for ever, and so did its successors, by their keepsake. The leader believed it, although its own ledger
showed that the rank had since been registered elsewhere. Reads had a like flaw: two voters of four were enough, though the other two can go on as soon as one of the first is replaced.

**Fix.** The ledger's state notes the entry that last moved each rank to another host or directory. A process counts as caught up only if it is in that place, and has
seen that entry published. A stand-in votes as a doubted rank until then, so every later quorum has another voter that knows of the move.
Where voters span hosts, a read needs the echoes of a quorum.

**Cost.** No format changes. On several hosts, exactly half of the voters no longer show maps. Nor do two of three with `replicas = 3`, since both might have been replaced. They never could commit. A replaced rank that takes its place again
needs as many other voters as one that has rebooted.

**Test.** `Hosts.OldProcessOfAReplacedRankIsDoubted`, `Hosts.TwoOfFourShowNothingOnceOneOfThemMayHaveBeenReplaced`, and
`test_the_old_process_of_a_replaced_rank_cannot_vouch_for_an_old_ledger`. The model now has a rank with two processes, and breaks without any of the three rules.
