# One hung disk stopped every map while no runs arrived

**How it showed.** In an idle study, one rank's disk stopped answering. A read of kept values waited there for good. Once the rank's few threads for readers were
used up, so did the newest map, and `quorra export`. Every shard had a sound copy on another rank.

**Found by.** A tester of the servers, who held that rank's reads and syncs.

**Cause.** The gatherer waited without limit for a holder that sent heartbeats, and relied on its being shed. But a rank is shed only for holding up runs, and never if there are only two.

**Fix.** When a rank has answered nothing for 5 s, or has answered later reads and left one that long, the gatherer goes on to the next holder, and asks that rank last. It still takes the first rank's answer if that
comes sooner, and gives no error while one is awaited, since a read that is merely slow must not fail.

**Cost.** Such a slow read is computed twice. A read that only the hung rank can answer still waits for it, [for two minutes](read-waits-for-hung-rank-for-ever.md).

**Test.** `test_another_copy_answers_for_it_while_no_runs_arrive`, `test_a_stuck_read_goes_elsewhere_while_others_are_answered`, and `Gathering.BackupAnswersForAPrimaryWhoseDiskHangsAndOnlyTheFirstViewerWaits` with the two after it.
