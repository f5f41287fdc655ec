# Each restart of a rank that had not caught up left a ledger behind

**How it shows.** While the study had no leader, a rank was restarted twelve times. Its folder then had thirteen ledgers, each with 1 MiB of room set aside, and the rank read them all once a second.
Nothing bounded their number until it had caught up. Ranks also restart by themselves, every few seconds, while the file system gives wrong sizes.

**Found by.** A model's test of [the gate for inherited files](../inherited-files.md), on real processes, before its release.

**Cause.** Each start set the ledger file aside, since it may hold more than it shows. Only a process that had caught up left a keepsake, so no other's file could be shown to be needless.

**Fix.** A process that has not caught up leaves a keepsake too, with another seed in its checksum, once it has a file of its own. That gives the next process no vote.
But if the next has recovered all that the keepsake names, it removes that one file. What earlier processes set aside stays.

**Cost.** One more removal at such a start. A start with no keepsake, as after a reboot, or with an empty ledger, still adds a file until the rank has caught up.

**Test.** `InheritedFiles.ARankThatKeepsRestartingWithoutALeaderDoesNotPileUpLedgers`.
