# The status crashed the leader as a rank with a full disk joined

**How it showed.** Commits waited for room, and a rank was added whose disk was short too. A request for the status at that moment threw an exception in the leader.

**Found by.** The simulation, in seed 3200510476.

**Cause.** The status looked the rank up in the ledger, which did not have it yet.

**Fix.** A rank that the ledger lacks is named as joining, in every such message.

**Cost.** None.

**Test.** `ShortDisks.StatusNamesAFullRankThatIsNotYetAMember`.
