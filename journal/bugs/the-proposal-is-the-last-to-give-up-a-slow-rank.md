# In a saturated study, the proposal was the last to give up on a slow rank

**How it shows.** `Saturation.ARankThatIsFarSlowerThanTheOthersIsPassedOverAndThenShed` failed in 10 variations of 20, with 27 s between two acknowledgments where it allows 25.

**Found by.** A model's test of 0.6.0, which ran the scenario's variations.

**Cause.** A run waited for a few ranks for the study's patience, or for seven times its own wait for most, if that was longer. The second figure was meant for the study's first runs, but bound them all.
The proposal's runs have been at the front the longest, so theirs was the largest. In the trace, the runs behind were handed off after 19 s, and could not count until the proposal's were, 8 s later.

**Fix.** Once eight runs have been measured, a run's own wait counts once for each batch of the queue, so four times at most. The study's patience has not changed.

**What failed.** Capping the factor at six, as the protocol's page says, left 3 variations of 20 at exactly 25 s.

**Cost.** If all ranks slow down at once, a straggler is passed over sooner until the patience has caught up. We did not measure that on real processes.

**Test.** That scenario, unchanged, which now passes 30 variations of 30.
