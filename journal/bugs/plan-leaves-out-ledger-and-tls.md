# The plan of memory left out a long ledger, and the links' encryption

**How it showed.** After 96,000 runs a rank held 142 MB, for a planned most of 75.

**Found by.** A tester of the core; and, for the links, a developer while mending that.

**Cause.** The ledger was part of a constant. Links counted as encrypted only with `tls = true`, although all of them now are.

**Fix.** Each run beyond 10,000 adds 1.5 kB, and every link counts as encrypted. That was [still too little](plan-leaves-out-copies-of-ledger.md).

**Cost.** Plans are larger.

**Test.** `MemoryPlan.CountsTheLedgerOfALongStudy` and `Lockgate.LinksAreEncryptedWhateverThePageIs`.
