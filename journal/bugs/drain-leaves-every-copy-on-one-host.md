# A drain could leave every copy on one host

**How it showed.** Once the simulation checked the copies' hosts after drains too, a seed drained one of three hosts while a rank of another
was restarting. Runs were then acknowledged on the last host alone, and would have been lost with it.

**Found by.** The simulation.

**Cause.** A shard could leave for one host as soon as its own holder elsewhere was draining, although the study had a further host that nobody had drained.

**Fix.** Such a move waits for any undrained rank of another host that votes, or that is up but has no room. A voter that is needed for this keeps its vote while it is down.

**Cost.** If that rank dies for good during the drain, the drain waits until it is drained too. The status and the command say so.

**Test.** `Hosts.DrainOfOneOfThreeWaitsForAnotherRatherThanLeaveEveryCopyOnTheLast`, and the seeds of `quorra-sim --restless`.
