# On busy machines, a rank that was well again stayed out

**How it showed.** A rank was slow for 15 s. Two minutes later it still had no shards, and the status told the user to look at its machine.

**Cause.** It had to pass three speed tests in a row, each about as quickly as the healthy ranks' best. Where times scatter, no rank does.

**Fix.** Its best recent time is compared with their best, and each of the three with their usual time.

**Test.** `ShedRank.ReturnsOnceItIsAsQuickAsItsBusyPeers`.
