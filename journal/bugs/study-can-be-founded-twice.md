# A study was founded twice, and acknowledged runs vanished

**How it showed.** A host with no rank created a study, and died just after appending the founding. Two others published
it, and acknowledged three runs. The first returned with two new machines, and served an empty manifest.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** A mark of 0 allows a founding, and the creator's mark rose only when it published something itself.

**Fix.** Before it appends the founding, the founder records its ranks in `witness/`. No later founding goes ahead until
all of those have been heard, and are empty.

**Cost.** One more synced file, once. If a founding is cut short and one of its ranks is gone, that rank must be
replaced by name.

**Test.** `Amnesia.StudyIsNotFoundedAgainOnOtherRanksByACreatorThatMissedItsBeginning`.
