# A start that misread the ledger wrote over it

**How it showed.** Several ranks restarted while their disks gave wrong bytes. When the fault had passed, their ledgers were empty, and the study waited for them for ever.

**Found by.** The simulation, once it misread every copy at once.

**Cause.** A start rewrites the ledger file with all that it found sound.

**Fix.** If the file does not look whole, the rank first writes a small one and reads it back. If that fails too, it touches nothing, and starts again later.

That missed a fault of the one file, such as a wrong byte in it, or a listed name that cannot be opened. So any file that is not read to its end is now set aside, until a leader has given the rank entries. If more of it can be read before then, the rank starts again with that.

**Cost.** A torn file keeps its room for that long. If the disk is so full that the rank cannot vote, one that was read in part is given up, since a full disk is what tears files.

**Test.** `ShardStoreTest.AStartThatMisreadsTheLedgerLeavesItAsItIs`, and `ALedgerThatAloneIsMisreadComesBackWhole`.
