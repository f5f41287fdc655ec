# The study stopped if a host left just as another returned

**How it showed.** One of three hosts was cut off for some seconds, and came back as a second was cut off. Two were well
at every moment, but nothing was acknowledged until the second was back.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** The absent host lost its votes once its shards had moved. Its ranks could not be appointed again without a
quorum.

**Fix.** A third host that has only fallen silent keeps one vote for 30 s. It cannot keep it for ever. If A and C may go
on when B leaves, then A and B may not go on after A reboots, since that looks just like A on an old disk, having
forgotten what it did with C. Any later power cut would then need a person. So after a longer absence the study still
waits for the second host, and names it.

Nothing that the hosts remember can get round this. Compare two pasts. In one, C is dead, and A and B have a power cut. In the other, B is
cut off, A and C acknowledge runs, the power fails, and A returns on an old disk and C not at all. A's and B's disks are the same in both, and their memories,
[keepsakes](restart-during-a-loss-needs-a-person.md) and etcd are empty. The first study must resume, and the second must not. So the second past must never
arise while the first is allowed for. The wait needs two hosts out of touch at one moment, since a host that returns is appointed as soon as it answers.

**Cost.** For those 30 s, a reboot of one of the other two hosts waits for the third, or for a person.

**Test.** `Hosts.OneThatWasCutOffReturnsAsAnotherLeaves`, and `Hosts.StudyThatHasLostOneOfThreeSurvivesALaterPowerCut`
for the other side. `Hosts.OneThatWasLongAwayCannotStandInForAnotherUntilThatIsReplaced` follows the remedy.
