# Lowering `ranks` left them all on one host

**How it showed.** A study had three ranks on one host, and one on each of two others. `ranks = 3` drained those two, and one disk then lost the study.

**Found by.** A tester of the mends to drains.

**Cause.** The ranks that had joined last were drained, wherever they were.

**Fix.** They are drained from the hosts that have most.

**Cost.** None.

**Test.** `RosterTest.FewerRanksStayOnAsManyHostsAsTheyCan`.
