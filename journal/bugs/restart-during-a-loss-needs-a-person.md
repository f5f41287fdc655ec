# Three ranks needed a person if one was lost as another restarted

**How it showed.** One of three hosts died. A rank on another was killed, and restarted at once with its disk intact. Nothing was
acknowledged until someone gave `quorra server --replace`.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** Every new process was doubted, since a disk cannot show that it is not an old one. With one voter absent and one doubted, no
quorum is safe, so the doubt could never be lifted.

**Fix.** Memory can show it. The supervisor holds 128 bytes for each rank, its keepsake, which the rank maps. A rank that is caught up writes its
promise and its ledger's head there after each sync, before it reports them. A new process that finds as much on its disk is like one that was only
paused. One that does not empties the keepsake. The model holds with this rule, and breaks without any of its three parts.

A reboot takes the keepsake with it, and no rule can do without one. Let A reboot while C is gone. B then sees just what it would if A and C had
acknowledged runs while B was cut off, and A had come back on an old disk. Going on would lose those runs. So that study still waits, and names C and the remedy.

**Cost.** One descriptor in the supervisor for each rank. No message or file changes.

**Test.** `test_three_ranks_go_on_when_one_is_lost_as_another_restarts`, `Hosts.ThreeGoOnIfOneIsLostAsAnothersRanksRestart`, and
`Hosts.RankThatRestartsOnAnOldDiskIsDoubtedHoweverOftenItRestarts` for the other side.
