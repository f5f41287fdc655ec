# The repair of a file that was cut short did not survive a restart

**How it showed.** A shard's open log or archive lost its last bytes while the rank ran. The rank repaired it, and
every read was right. After a restart the repair was gone, and so was the shard if that was its last copy.

**Found by.** A tester of damaged files.

**Cause.** The repair was appended at the file's new end, inside the segment that was cut. Recovery believed that
segment's header, and skipped the next one's. Likewise, a ledger that was cut between two frames passed every check.

**Fix.** A file is appended to only if it has the size that the rank left it with. Otherwise a shard begins a new
file, and the ledger is fetched again. A scrub compares each segment's end with the size of the file that now has the
name. Recovery searches for the next segment from the start of a damaged one.

**Cost.** One `fstat` for each write of the ledger, and one `open` for each file in a scrub. Recovery reads a damaged
segment twice.

**Test.** `ShardStoreTest.WhatIsWrittenAfterALogWasCutShortSurvivesARestart`, `ARecordThatLacksItsEndHidesNoLaterOne`,
`ALedgerThatWasCutShortBetweenTwoFramesIsNotBelieved`, and `ArchiveTest.TheRepairOfOneThatWasCutShortSurvivesARestart`.
