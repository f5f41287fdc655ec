# A late shard never asked its keeper again

**How it showed.** In seed 5100071867 two shards stayed late, and the study stopped one run short of its end, with no complaint. No run was lost.

**Found by.** Fresh seeds of the simulation.

**Cause.** The primary had asked both keepers for a handoff. The first had lost its disk, and answered with nothing. While that answer was being checked, the sound one came, and was dropped.
Its keeper stayed marked as yet to answer, for as long as the link lasted.

**Fix.** Every answer clears the mark, even one that is dropped.

**Cost.** None.

**Test.** `TwoKeepers.OneWhoseAnswerWasPassedOverForABadOneIsAskedAgain`.
