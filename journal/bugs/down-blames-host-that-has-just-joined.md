# `quorra down` said that a host did not answer, though it did

**How it showed.** A host had just joined. `down` learnt its address, told it to stop, and gave up when it fell silent
while it stopped its nodes.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** It waited only for the hosts that had answered its very first call.

**Fix.** It waits for every host that it has found running in any round. That alone still failed, since a host may hear the
order from a third. So a supervisor now goes on answering while it stops its nodes, and touches no lock afterwards.

**Test.** `test_down_waits_for_a_host_that_has_just_joined`. Another test of `down` failed now and then by its own
fault. It required that another host's supervisor had exited, which that does just after it closes its port. It now
requires that of every other node, and gives the supervisor a moment.
