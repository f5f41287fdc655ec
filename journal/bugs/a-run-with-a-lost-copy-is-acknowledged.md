# The leader acknowledged a run that it knew to have one copy

**How it shows.** A `Commit` waits for etcd, and meanwhile a rank finds its prepared record damaged and says so. The leader acknowledges the run all the same. If the other disk fails before the repair, an acknowledged run is lost.

**Found by.** Seed 72801199 of `quorra-sim --binned --keep-values`, and a model's test of 0.6.0.

**Cause.** The copies were counted only before the `Commit`. Counting again would make the solvers wait for a rank that has just died.

**Fix.** The leader counts again before it answers a solver, and takes a silent rank to have what it had. So only a reported loss holds the answer back, until the ordinary repair has ended. The Spin model has the rule, and breaks both without it and if silence is counted as a loss.

**Why the publication does not wait.** A new placement comes later in the ledger, so a rank that could not repair itself might have stopped the study. And once the `Commit` is appended, no leader can go on without its runs, whether they are shown or not.
So maps and the launcher may count such a run before its solver is told.

**The checker's mistake.** That seed failed because the checker called the damaged disk repaired after 1 s, while the proposal was undecided, and so allowed a second disk to be harmed. A disk now stays harmed for as long as the proposal of that moment is open.
The seed no longer plays the same history, so a scenario tests this.

**Cost.** One more pass over the troubled shards for each epoch.

**Test.** The `ACommitThatWaitsForEtcd` scenarios, and `ANSWERS` in `epoch.pml`.
