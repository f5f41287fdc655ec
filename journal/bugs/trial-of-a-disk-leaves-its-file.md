# A trial of the disk left its file

**How it showed.** Seed 3500070424 ended with the small file `reading-test` on a rank that held nothing.

**Found by.** Fresh seeds of the simulation.

**Cause.** A rank that cannot read its ledger writes that file, reads it and removes it. Nothing else removed it.

**Fix.** Each start does.

**Cost.** None.

**Test.** `Seeds.RankThatWasKilledAsItTriedItsDiskLeavesNoFile`.
