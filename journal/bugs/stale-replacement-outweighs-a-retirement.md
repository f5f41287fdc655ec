# A rank that a drained host replaced was counted as a rank of the study

**How it showed.** A host was drained while it was off. While the study was stopped, `quorra server --replace` was given there for its rank. The host stopped when it heard of its drain, but the roster kept that rank as active. So later commands counted one rank, and one host with ranks, too many.

**Found by.** A reader of the mends for hosts that miss an edit.

**Cause.** A replacement outweighs all earlier changes to a rank, as it must. A rank that the ledger has let go retires again by itself, but not on a host that no longer runs anything.

**Fix.** A node on a drained host is never counted as active.

**Cost.** None.

**Test.** `RosterTest.ARankThatAStaleHostReplacesAfterItsDrainIsNotCountedOn`.
