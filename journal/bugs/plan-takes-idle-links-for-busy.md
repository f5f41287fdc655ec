# The plan took every solver's link for a busy one

**How it showed.** Two ranks with 200 MB of staging each, and 300 runs at a time, were refused on a machine of 1.5 GB. They had been accepted until
[every link counted as encrypted](plan-leaves-out-ledger-and-tls.md). A test's staging was lowered to 150 MB to get round it.

**Found by.** A check of the first reproduction of [another bug](refused-start-changes-study.md), which could no longer be set up.

**Cause.** Each link was allowed 112 kB. With 300 links to one process, each took 99 kB of its peak while values arrived on all of them, and 33 kB while none did:
OpenSSL frees its buffer when it is empty. But only the runs that have a slot in staging may send, which here is a fifth of them.

**Fix.** A solver's link counts 40 kB, and 72 kB more if its run can be staged, or if it is one of 16 that may bring handoffs.

**Cost.** None.

**Test.** `MemoryPlan.OnlyTheLinksOfStagedRunsAreReading`, and `test_a_start_that_is_refused_changes_nothing`, which has its 200 MB again.
