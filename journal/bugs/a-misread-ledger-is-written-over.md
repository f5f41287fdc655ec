# A start that misread the ledger wrote over it

**How it showed.** Several ranks restarted while their disks gave wrong bytes. When the fault had passed, their ledgers were empty, and the study waited for them for ever.

**Found by.** The simulation, once it misread every copy at once.

**Cause.** A start rewrites the ledger file with all that it found sound.

**Fix.** If the file does not look whole, the rank first writes a small one and reads it back. If that fails too, it touches nothing, and starts again later. A file whose first frame is bad is set aside, like one that cannot be read.

**Test.** `ShardStoreTest.AStartThatMisreadsTheLedgerLeavesItAsItIs`.
