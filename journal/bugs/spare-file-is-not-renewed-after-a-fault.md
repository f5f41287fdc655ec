# The spare file was not renewed after a disk's fault

**How it showed.** Seed 5100095710 ended with a spare file that was too large. By the same cause it could stay too small for a copy of the ledger.

**Found by.** Fresh seeds of the simulation.

**Cause.** A sync failed as the file was being replaced, and the rank noted the new size all the same.

**Fix.** It notes the size only on success, and so tries again.

**Cost.** A warning at each try, while the fault lasts.

**Test.** `DiskSpace.ASpareFileThatCouldNotBeRenewedIsRenewedTheNextTime`.
