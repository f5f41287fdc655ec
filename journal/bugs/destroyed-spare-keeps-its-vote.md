# A destroyed spare kept its vote, and displaced a live rank

**How it showed.** In one seed, with three replicas, a spare was destroyed just after it had answered, and was then appointed. The leader
appointed it again 0.4 s later, and dismissed a live voter to balance the hosts. Two seconds on, a whole host was damaged, and the study waited for the spare.

**Found by.** The simulation.

**Cause.** A silent voter was as good as any other until `rank_timeout` had passed. And the ranks of the damaged host were doubted when they restarted, though their
ledgers were sound.

**Fix.** A rank that has missed three reports is passed over wherever there is a choice of voters. [Keepsakes](restart-during-a-loss-needs-a-person.md) lift the doubt.

No rule can keep a machine from dying just after its last answer. So for those seconds a rank and a whole host were lost at once, which is more than is tolerated.
The simulation's checker had stopped counting the spare, because no ledger yet named it as a voter. It now counts a rank that is gone until the leader has missed it.

**Cost.** A spare that pauses for 2 s may cause a change of voters.

**Test.** `Hosts.SpareThatIsDestroyedLosesItsVoteBeforeItIsCalledDown`.
