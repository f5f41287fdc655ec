# A handoff that could not be read was kept for ever

**How it showed.** Once the simulation's seeds drew read errors, one study in a thousand ended with a handoff still on a disk.

**Cause.** An unreadable handoff is kept in case the error passes, until the next two epochs have all their copies. A study that has
ended has no next epoch.

**Fix.** If no attempt is under way, no further epoch can count on it. It is then deleted once the last one has all its copies.

**Test.** `Keeper.DeletesHandoffsThatCanNeverBeReadThoughNoFurtherRunComes`.
