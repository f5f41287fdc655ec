# Two restores of one backup shared their terms

**How it showed.** By reading. A rank's folder that was carried from one restored copy to another could bring its ledger
with it.

**Found by.** The first finder was not recorded. The independent review of 0.3.0 listed it among the known defects.

**Cause.** Terms tell only how many restores there have been, and not which.

**Fix.** The [stamp](host-that-missed-restore-ruins-it.md) in a rank's folder names its timeline, and a rank refuses one
that its own does not descend from. A host that joins a restored study now learns the earlier timelines too, so its
coordinator has the same terms as the others.

**Test.** `test_a_rank_of_another_restore_of_the_same_backup_is_left_out`.
