# The high-water mark lacked a run that had just been acknowledged

**How it showed.** A host crashed just after an acknowledgment, and `nodes/` went back while `witness/` stayed. The study served 4 of its 5 acknowledged runs.

**Found by.** A model-run audit of the whole cluster. It was a stated limit.

**Cause.** The mark was raised once a second.

**Fix.** The leader raises the mark once a quorum has persisted an epoch, and publishes the epoch only afterwards. To raise it sooner, beside the ranks' syncs, would bar a later leader
that rightly lacks the entry. If the mark cannot be raised, the epoch is published all the same, since a new leader could otherwise show no map. But its solvers are not told.

**Cost.** Each acknowledgment waits for two more synced writes, of the mark and its twin. A write that hangs holds acknowledgments for 5 s, after which the leader makes way for another host's.
Where hosts have their own directories, the others' marks still trail the leader's by a second or so.

**Test.** The scenarios `Witness`, and the model's rule `MARKING_BEFORE_PUBLISHING`.
