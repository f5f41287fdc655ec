# The high-water mark stopped silently, and a rollback went unnoticed

**How it showed.** The study's directory filled up while the ranks, on another disk, went on. Their data was later set
back, and the study served without three acknowledged runs. With no full disk, the runs of the last second before
`quorra down` were lost in the same way.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** Raising the mark swallowed its errors, and was done only once a second.

**Fix.** If its file cannot be replaced, it is overwritten, which needs no room. If that fails too, or hangs for 20 s,
the leader makes way for a coordinator on another host. Failing that it proposes no epoch, and says why, but still shows
maps. A coordinator raises the mark before it stops. After a crash the mark may still trail by about a second.

**Cost.** A study whose directory cannot be written acknowledges nothing.

**Test.** `Refusal.NoRunCountsWhileTheHighWaterMarkCannotBeRaisedButMapsAreShown` and
`Refusal.HighWaterMarkHasAllThatWasAcknowledgedBeforeAStop`.
