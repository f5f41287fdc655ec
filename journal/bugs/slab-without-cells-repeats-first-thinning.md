# A slab with no cells repeated its first thinning

**How it showed.** With `error`, an empty slab, as a small place leaves in its last shards, took 28 s over 40,000 runs.

**Found by.** The independent review of 0.3.0, in its review of the protocol.

**Cause.** It has no keys, so each of its rounds looked like the first, and thinned as many values as there were runs.

**Fix.** That is done only for a slab that has cells.

**Test.** `StatedError.ASlabWithNoCellsHasNothingToDoAtItsRounds`.
