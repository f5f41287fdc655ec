# A handoff that had become a run's last copy was not read again

**How it shows.** A handoff is damaged, and the rank with the other copy then goes. For up to an hour the leader still counts the damaged one, and so believes that the study can do without that rank.

**Found by.** The audit's `piles`, and a model's test of 0.6.0.

**Cause.** Handoffs were scrubbed at a steady pace, whatever depended on them.

**Fix.** Whenever a rank comes or goes, the leader finds the shards of which one keeper has a run's only copy, and that keeper rereads their handoffs at once.

**What it cannot do.** No scrub finds damage as it happens. If the other copy is gone for good, that is two lost disks, and the run is lost. The status now says so while the other disk may still be had.

**Cost.** The leader looks up each waiting handoff once when a rank comes or goes. A keeper reads those that are last copies once more, in the background. The directive has one more list.

**Test.** `LostCopies.HandoffsThatHaveBecomeTheLastAreReadAgainAtOnce`.
