# A new leader showed no map if most ranks could not write

**How it showed.** On a file system that cannot set room aside, others took all the room, and then the leader changed. The ranks
were running and had every map, but none could be read until there was room.

**Found by.** A developer, mending [the same bug on other file systems](no-map-on-disk-without-free-block.md).

**Cause.** A leader read only after a takeover, which needs a promise and an entry on most ranks' disks.

**Fix.** Those writes keep *other* leaders from publishing behind its back. A read can do without them, if it asks each time. So a leader that finds full ranks
learns from them what was published, and shows that when caught-up voters who overlap every quorum answer, after the request, that they have persisted nothing later.
It must also know of no higher mark, and no other history. It never shows an entry that is not known to be published, so the only risk is staleness. `ledger.pml`
checks for that under six sets of faults, and finds it if the voters need not be caught up, or need not overlap every quorum.

**What is left.** After a stop or a reboot no rank is caught up, and none knows whether its last entry was published. Nor does any, if the leader died between an entry's last sync and its next word.
Showing the ledger without that entry might be stale, and showing it with the entry is a decision that has to be written down. It could sometimes be inferred from every voter's disk,
but we have no proof of such a rule for disks that may be old. So [ranks now write over room that they own](restart-on-full-disks-shows-no-map.md).

**Cost.** `Lead` and `Report` each gain a number. Nothing changes unless some rank has no room for its ledger. A leader then no longer makes way for another on that account.

**Test.** `ShortDisks.NewLeadersShowMapsWhereNoRoomCanBeSetAside`, `FullRankDoesNotVouchForAStudyThatHasLeftItBehind` and `NoLeaderShowsAnOldLedgerAsDisksFillAndEmpty`,
and `test_a_new_leader_shows_maps_though_no_rank_can_write_its_ledger`.
