# The roster's spares were empty after a power cut

**How it showed.** One bad sector in `roster/` then made `quorra boot` refuse for good.

**Found by.** The audit.

**Cause.** The spares were not synced, and each start wrote them all again.

**Fix.** They are synced, and written only if they differ.

**Cost.** One more sync for each change of the roster.

**Test.** `test_a_bad_sector_in_the_roster_is_survived_after_a_power_cut`.
