# A queued job's claim was taken over as the leader changed

**How it showed.** In the launcher's model, a claim that its owner kept [renewing](queued-jobs-claim-is-taken-over.md) was ended as soon as a new leader answered.
That cost the job its place in the queue, though it did not count against the run.

**Found by.** A developer, reading, and then a test.

**Cause.** Renewals are only in the leader's memory. The launcher began its wait again only if one of its own calls had failed, and a quick change of leader can fall between two.

**Fix.** The launcher remembers the latest renewal that any leader has reported, and waits `step_timeout` from that.

**Cost.** None.

**Test.** `Launcher.LeavesARenewedClaimAloneThoughANewLeaderHasNotHeardFromItsOwner`.
