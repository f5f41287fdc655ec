# A drain gave up a host that was only rebooting

**How it showed.** One of three hosts was down when another left, by a drain or at the end of its job. Every copy moved to the last, the status said
`fully_replicated`, and the loss of that one disk then lost the study.

**Found by.** A tester who checked the promises. A tester of the first mend found the same if the host that leaves is dead.

**Cause.** [The earlier mend](drain-leaves-every-copy-on-one-host.md) waited only for ranks that were up or still voted, and a rank that is stopped loses its vote at once.

**Fix.** Every rank that has not been drained counts, however long it has been away: for the moves of a drain, and for the hosts that an acknowledgment needs.
Nor is a dead rank replaced on the last host, by a drain or by `--replace`, while another host with ranks does not answer.

**Cost.** Before a study goes down to one host, any host that has died must be drained too. The status and the command name it.

**Test.** `Hosts.DrainOfOneOfThreeWaitsForAnotherThatHasLostItsVote`, and `test_a_dead_rank_is_not_replaced_on_the_last_host_while_another_reboots`.
